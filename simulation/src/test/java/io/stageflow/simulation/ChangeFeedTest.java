package io.stageflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.ChangeFeed.Gap;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.UnavailableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The change feed of a stage that counts the commands of each key. */
class ChangeFeedTest {
    private static final List<String> KEYS =
            IntStream.range(0, 40).mapToObj(index -> "key" + index).toList();

    private GraphSimulation<byte[]> cluster;
    private int stageVersion = 1;
    private final Map<String, Integer> countsByKey = new HashMap<>();

    /** Records the new count, padded to the size of the command. It throws afterwards if the command is empty. */
    private static final class CountingStage implements KeyedStage<byte[]> {
        private int version;

        CountingStage(int version) {
            this.version = version;
        }

        @Override
        public int getVersion() {
            return version;
        }

        @Override
        public int getOldestVersion() {
            return 1;
        }

        @Override
        public void applyItem(KeyedState state, byte[] item, BodyReference body) {}

        @Override
        public byte[] applyCommand(KeyedState state, byte[] command) {
            byte[] stored = state.get(new byte[1]);
            int count = stored == null ? 1 : ByteBuffer.wrap(stored).getInt() + 1;
            byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
            state.put(new byte[1], value);
            state.recordChange(ByteBuffer.allocate(Integer.BYTES + command.length)
                    .putInt(count)
                    .array());
            if (command.length == 0) {
                throw new IllegalArgumentException("the command is empty");
            }
            return value;
        }
    }

    private final class FeedConsumer {
        final Map<String, List<Integer>> countsByKey = new HashMap<>();
        final Set<Gap> gaps = EnumSet.noneOf(Gap.class);
        String cursor = cluster.runCall(node -> node.getChangeFeed().createCursor());

        ChangeFeed.Page readPage() {
            ChangeFeed.Page page = cluster.runCall(node -> node.getChangeFeed().readChanges(cursor, Duration.ZERO));
            page.changes()
                    .forEach(change -> countsByKey
                            .computeIfAbsent(change.key(), _ -> new ArrayList<>())
                            .add(ByteBuffer.wrap(change.value()).getInt()));
            gaps.addAll(page.gaps());
            cursor = page.cursor();
            return page;
        }

        int readToEnd() {
            int pageCount = 0;
            while (!readPage().changes().isEmpty()) {
                pageCount++;
            }
            return pageCount;
        }

        void assertCountsFrom(int firstCount) {
            ChangeFeedTest.this.countsByKey.forEach((key, lastCount) -> assertThat(countsByKey.get(key))
                    .as(key)
                    .isEqualTo(
                            IntStream.rangeClosed(firstCount, lastCount).boxed().toList()));
        }
    }

    @Test
    void recordsOnlyWhileStartedAndOnlySuccessfulCalls() {
        startCluster(3);
        countAllKeys(1);
        assertThatThrownBy(FeedConsumer::new).hasRootCauseInstanceOf(ChangeFeed.StoppedException.class);

        startFeed();
        FeedConsumer consumer = new FeedConsumer();
        assertThatThrownBy(() -> cluster.runCall(node -> node.getKeyedClient().executeCommand("key0", new byte[0])))
                .hasMessageContaining("IllegalArgumentException");
        countAllKeys(1);
        startFeed();
        consumer.readToEnd();
        consumer.assertCountsFrom(2);
        assertThat(consumer.gaps).isEmpty();

        cluster.runCall(node -> node.getChangeFeed().stopRecording());
        countAllKeys(1);
        assertThatThrownBy(consumer::readPage).hasRootCauseInstanceOf(ChangeFeed.StoppedException.class);
        startFeed();
        countAllKeys(1);
        consumer.countsByKey.clear();
        consumer.readToEnd();
        consumer.assertCountsFrom(4);
        assertThat(consumer.gaps).containsExactly(Gap.INVALIDATED);
    }

    @Test
    void startWaitsForTheStageVersionAndSurvivesTheNextOne() {
        startCluster(3);
        stageVersion = 2;
        restartNode(0);
        assertThatThrownBy(this::startFeed).hasRootCauseInstanceOf(UnavailableException.class);
        List.of(1, 2).forEach(this::restartNode);
        startFeed();
        FeedConsumer consumer = new FeedConsumer();

        stageVersion = 3;
        List.of(0, 1, 2).forEach(this::restartNode);
        countAllKeys(1);
        consumer.readToEnd();
        consumer.assertCountsFrom(1);
        assertThat(consumer.gaps).isEmpty();
    }

    private void restartNode(int nodeId) {
        cluster.getMachines().getMachine(nodeId).cutPower();
        cluster.getMachines().getMachine(nodeId).start();
        cluster.waitUntilIdle();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
    }

    @Test
    void waitingReadEndsWithTheFirstChangeOrTheTimeout() {
        startCluster(3);
        startFeed();
        String cursor = new FeedConsumer().cursor;
        ChangeFeed feed = cluster.getMachines().getNode(1).getChangeFeed();

        CompletableFuture<ChangeFeed.Page> shortRead = feed.readChanges(cursor, Duration.ofSeconds(3));
        CompletableFuture<ChangeFeed.Page> longRead = feed.readChanges(cursor, Duration.ofSeconds(60));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(2));
        assertThat(shortRead).isNotDone();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(2));
        assertThat(shortRead)
                .isCompletedWithValueMatching(page -> page.changes().isEmpty());
        assertThat(longRead).isNotDone();

        countKey("key0", 1);
        cluster.getSimulation().advanceTime(Duration.ofMillis(300));
        assertThat(longRead).isCompletedWithValueMatching(page -> page.changes().size() == 1);
    }

    @Test
    void backlogKeepsItsOrderAcrossTwoSplits() {
        startCluster(3);
        startFeed();
        FeedConsumer consumer = new FeedConsumer();
        for (int splitCount = 0; splitCount < 2; splitCount++) {
            IntStream.range(0, 3).forEach(_ -> countAllKeys(40_000));
            int partitionCount = getPartitionCount();
            cluster.getMachines()
                    .listRunningNodes()
                    .forEach(node -> node.getAdministration().setMinPartitionsPerNode(partitionCount / 3 + 1));
            while (getPartitionCount() == partitionCount) {
                countAllKeys(1);
            }
            IntStream.range(0, 10).forEach(_ -> countAllKeys(1));
            cluster.waitUntilIdle();
        }
        countAllKeys(1);

        assertThat(consumer.readToEnd()).isGreaterThan(3);
        consumer.assertCountsFrom(1);
        assertThat(consumer.gaps).isEmpty();
    }

    @Test
    void changesExpireWithinHalfOfTheErasurePeriod() {
        startCluster(3);
        cluster.getMachines().listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(4)));
        startFeed();
        FeedConsumer punctualConsumer = new FeedConsumer();
        FeedConsumer lateConsumer = new FeedConsumer();
        countAllKeys(1);
        cluster.getSimulation().advanceTime(Duration.ofSeconds(55));
        punctualConsumer.readToEnd();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(70));
        countAllKeys(1);

        punctualConsumer.readToEnd();
        punctualConsumer.assertCountsFrom(1);
        assertThat(punctualConsumer.gaps).isEmpty();
        assertThat(lateConsumer.readPage().gaps()).containsExactly(Gap.EXPIRED);
        lateConsumer.assertCountsFrom(2);
        assertThat(lateConsumer.readPage().gaps()).isEmpty();
    }

    @Test
    void unavailablePartitionsDelayOnlyTheirOwnChanges() {
        startCluster(6);
        startFeed();
        FeedConsumer consumer = new FeedConsumer();
        countAllKeys(1);
        var map = cluster.getMachines().getNode(0).getMembership().getMap();
        map.getGroupCopyset(map.findPartitionId("key0")).nodeIds().stream()
                .filter(nodeId -> nodeId != 0)
                .limit(2)
                .forEach(nodeId -> cluster.getMachines().getNetwork().setNodeIsolated(nodeId, true));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));

        assertThat(consumer.readPage().unavailablePartitionCount()).isPositive();
        assertThat(consumer.countsByKey).isNotEmpty().doesNotContainKey("key0");

        cluster.getMachines().getNetwork().clearFaults();
        cluster.waitUntilIdle();
        consumer.readToEnd();
        consumer.assertCountsFrom(1);
        assertThat(consumer.gaps).isEmpty();
    }

    /** The new changes take the sequences of the lost ones, so only the generation reveals the loss. */
    @Test
    void lossOfChangesThatWereReadInvalidatesTheCursor() {
        startCluster(3);
        startFeed();
        FeedConsumer consumer = new FeedConsumer();
        countAllKeys(1);
        cluster.waitUntilIdle();
        cluster.getMachines().getNetwork().setNodeIsolated(2, true);
        cluster.getSimulation().advanceTime(Duration.ofSeconds(4));
        countAllKeys(1);
        consumer.readToEnd();
        consumer.assertCountsFrom(1);
        cluster.getMachines().getNetwork().clearFaults();
        for (int nodeId : List.of(0, 1)) {
            cluster.getMachines().getMachine(nodeId).wipeStorage();
            cluster.getMachines().getMachine(nodeId).start();
        }
        cluster.waitUntilIdle();
        countAllKeys(1);
        assertThat(countsByKey.values()).containsOnly(2);

        consumer.countsByKey.clear();
        assertThat(consumer.readPage().gaps()).containsExactly(Gap.INVALIDATED);
        consumer.assertCountsFrom(2);
        assertThat(consumer.readPage().gaps()).isEmpty();
    }

    private void startCluster(int nodeCount) {
        cluster = new GraphSimulation<>(
                1,
                nodeCount,
                _ -> Graph.fromSource("receive", Codec.<byte[]>of(bytes -> bytes, bytes -> bytes))
                        .addKeyedStage("count", new CountingStage(stageVersion)));
    }

    private void startFeed() {
        cluster.runCall(node -> node.getChangeFeed().startRecording());
    }

    private int getPartitionCount() {
        return cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount();
    }

    private void countAllKeys(int changeSizeBytes) {
        KEYS.forEach(key -> countKey(key, changeSizeBytes));
    }

    private void countKey(String key, int changeSizeBytes) {
        byte[] result = cluster.runCall(node -> node.getKeyedClient().executeCommand(key, new byte[changeSizeBytes]));
        countsByKey.put(key, ByteBuffer.wrap(result).getInt());
    }
}

package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseList;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 hold three bodies, and the first is damaged on node 1. */
class ErasureAfterDamageTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    private final LogCluster cluster = new LogCluster(1, 3);
    private final List<Element> elements = storeBodies();

    @Test
    void unreadableOnlyCopyKeepsNoOtherRecordFromErasure() {
        cluster.machines.getMachine(1).getDisk().makeSectorUnreadable(SEGMENT_PATH, BODY_SIZE_BYTES / 2);
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.startNodes();
        cluster.awaitReady();
        cluster.releaseElements("a", elements.subList(1, 2));
        Duration erasurePeriod = Duration.ofSeconds(30);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));

        cluster.simulation.advanceTime(erasurePeriod);

        assertThat(cluster.hasBodyBytes(1, elements.get(1).requestId())).isFalse();
        cluster.machines.getMachine(2).cutPower();
        cluster.machines.getMachine(1).getDisk().endReadErrors();
        cluster.assertReadable(List.of(elements.getFirst(), elements.getLast()));
    }

    @Test
    void aCompactionRoundThatWaitedForAStalledDiskDoesNotDelayErasure() {
        Duration erasurePeriod = Duration.ofSeconds(30);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));
        cluster.machines.startNodes();
        cluster.awaitReady();
        cluster.machines.getMachine(2).setDiskStalled(true);
        cluster.simulation.advanceTime(erasurePeriod);
        cluster.machines.getMachine(2).setDiskStalled(false);

        cluster.releaseElements("a", elements.subList(1, 2));
        cluster.simulation.advanceTime(erasurePeriod);

        assertThat(cluster.hasBodyBytes(2, elements.get(1).requestId())).isFalse();
    }

    @Test
    void repairOfAReclaimedRecordKeepsItsPendingChunks() {
        RecordLocation location =
                RecordLocation.decode(elements.getFirst().reference().encoded());
        // Every other pair includes node 0, which is down.
        RecordLocation chunk = new RecordLocation(
                location.copysetId(), (location.excludedSlot() + 1) % 3, false, location.messageId());
        RecordReleases releases = Releases.RELEASED.toBuilder()
                .addPendingChunks(chunk.toByteString())
                .build();
        ReleaseList release = ReleaseList.newBuilder()
                .addEntries(Releases.createEntry(location, releases))
                .build();
        cluster.findFailure(node -> node.getRpc().call(2, LogMethods.RELEASE, Packet.of(release), LogMethods.TIMEOUT));

        cluster.machines.getMachine(1).getDisk().flipBit(SEGMENT_PATH, BODY_SIZE_BYTES / 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        ListRequest request = ListRequest.newBuilder()
                .setStartKey(ByteString.copyFrom(location.toIndexKey()))
                .setEndKey(ByteString.copyFrom(location.toStreamEndKey()))
                .build();
        var listing =
                cluster.runCall(node -> node.getRpc().call(1, LogMethods.LIST, Packet.of(request), LogMethods.TIMEOUT));
        assertThat(Releases.getReleases(listing.message().getBatches(0), 0)).isEqualTo(releases);
    }

    private List<Element> storeBodies() {
        // The second repair pass must end first, or it would be repeated while node 0 is down.
        cluster.simulation.advanceTime(Duration.ofSeconds(7));
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.clientNodeId = 1;
        cluster.sendRequests(1, List.of("a"), 3, BODY_SIZE_BYTES);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        return cluster.awaitElements("a", 3);
    }
}

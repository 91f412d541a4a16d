package io.stageflow.mail.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexUpgradeTest {
    private final InMemoryRuntime<Delivery> runtime =
            new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                    .addKeyedStage("mailbox-write", new RegistryStage<>(new MailboxStage())));
    private final AccountRegistry registry = new AccountRegistry(runtime.getKeyedClient());
    private final List<Long> rebuildEpochSeconds = new ArrayList<>();

    @Test
    void nodesRebuildOnceAndInTurn(@TempDir Path directory) throws IOException {
        Path firstIndex = createIndex(directory.resolve("0/index"));
        List<IndexUpgrade> nodes =
                List.of(new IndexUpgrade(firstIndex), new IndexUpgrade(createIndex(directory.resolve("1/index"))));

        for (long epochSeconds = 1000; epochSeconds < 1100; epochSeconds += 5) {
            for (IndexUpgrade node : nodes) {
                advanceUpgrade(node, epochSeconds);
            }
        }

        assertThat(advanceUpgrade(new IndexUpgrade(firstIndex), 1100)).isTrue();
        assertThat(rebuildEpochSeconds).containsExactly(1000L, 1020L);
    }

    @Test
    void restartKeepsTheReservedPeriod(@TempDir Path directory) throws IOException {
        advanceUpgrade(new IndexUpgrade(createIndex(directory.resolve("0/index"))), 1000);

        for (long epochSeconds = 1000; epochSeconds < 1100; epochSeconds += 5) {
            advanceUpgrade(new IndexUpgrade(createIndex(directory.resolve("1/index"))), epochSeconds);
        }

        assertThat(rebuildEpochSeconds).containsExactly(1000L, 1020L);
    }

    @Test
    void nodeWithoutAnIndexRebuildsNothing(@TempDir Path directory) {
        assertThat(advanceUpgrade(new IndexUpgrade(directory.resolve("index")), 1000))
                .isTrue();
        assertThat(rebuildEpochSeconds).isEmpty();
    }

    private static Path createIndex(Path indexDirectory) throws IOException {
        Files.writeString(Files.createDirectories(indexDirectory).resolve("segments_1"), "");
        return indexDirectory;
    }

    private boolean advanceUpgrade(IndexUpgrade node, long epochSeconds) {
        return node.advanceUpgrade(
                registry,
                () -> {
                    rebuildEpochSeconds.add(epochSeconds);
                    return CompletableFuture.allOf();
                },
                Instant.ofEpochSecond(epochSeconds));
    }
}

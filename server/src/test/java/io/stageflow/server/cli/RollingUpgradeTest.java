package io.stageflow.server.cli;

import static io.stageflow.server.cli.ReleaseCluster.LOAD_USER;
import static io.stageflow.server.cli.ReleaseCluster.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.mail.Flags;
import jakarta.mail.Folder;
import jakarta.mail.MessagingException;
import jakarta.mail.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the previous release, which {@code .ci/run} builds, with this build on one node at a time. */
@EnabledIfEnvironmentVariable(named = RollingUpgradeTest.RELEASE_VARIABLE, matches = ".+")
class RollingUpgradeTest {
    static final String RELEASE_VARIABLE = "STAGEFLOW_PREVIOUS_RELEASE";

    private static final int COPIED_MESSAGE_COUNT = 2;

    @TempDir
    Path directory;

    private final Set<String> acknowledgedBodies = ConcurrentHashMap.newKeySet();
    private final Set<String> completeFolderNames = ConcurrentHashMap.newKeySet();
    private volatile boolean isLoadRunning = true;

    @Test
    void keepsConfirmedMailAndChanges() throws Exception {
        try (ReleaseCluster cluster = new ReleaseCluster(directory, "b4d3e84c");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.startNodes(System.getenv(RELEASE_VARIABLE));
            List<Future<?>> clients = new ArrayList<>();
            try {
                for (int nodeId : NODE_IDS) {
                    clients.add(executor.submit(() -> {
                        runClient(cluster, nodeId);
                        return true;
                    }));
                }
                for (int nodeId : NODE_IDS) {
                    waitForEveryClient(cluster);
                    cluster.waitForCommand("node", "check-stop", "--keep-disk", "--id", nodeId);
                    cluster.restartNode(nodeId);
                }
                for (int nodeId : NODE_IDS) {
                    cluster.waitForCommand("cluster", "status");
                    cluster.waitUntil(() -> cluster.readMetric(nodeId, "keyed_outdated_replicas") == 0
                            && cluster.readMetric(nodeId, "membership_format_version")
                                    == cluster.readMetric(nodeId, "node_format_version"));
                }
                waitForEveryClient(cluster);
            } finally {
                isLoadRunning = false;
            }
            for (Future<?> client : clients) {
                client.get();
            }

            cluster.waitUntil(() -> cluster.readBodies(LOAD_USER).containsAll(acknowledgedBodies));
            checkAndDeleteFolders(cluster);
            cluster.assertRecordedMail();
            assertThat(cluster.readLog()).doesNotContain("differs from that on nodeId", "threw an exception");
        }
    }

    private void runClient(ReleaseCluster cluster, int nodeId) throws InterruptedException {
        for (int index = 0; isLoadRunning; index++) {
            String name = "Node %d, %d".formatted(nodeId, index);
            try {
                cluster.sendMessage(nodeId, LOAD_USER, name);
                acknowledgedBodies.add(name);
                fillFolder(cluster, nodeId, name);
                completeFolderNames.add(name);
            } catch (MessagingException _) {
                // The node restarts. waitForEveryClient fails if the error lasts.
            }
            Thread.sleep(50);
        }
    }

    private static void fillFolder(ReleaseCluster cluster, int nodeId, String name) throws MessagingException {
        try (Store store = cluster.openStore(nodeId, LOAD_USER)) {
            Folder inbox = store.getFolder("INBOX");
            Folder folder = store.getFolder(name + " incomplete");
            inbox.open(Folder.READ_ONLY);
            folder.create(Folder.HOLDS_MESSAGES);
            inbox.copyMessages(inbox.getMessages(1, COPIED_MESSAGE_COUNT + 1), folder);
            folder.open(Folder.READ_WRITE);
            folder.setFlags(folder.getMessages(), new Flags(Flags.Flag.FLAGGED), true);
            folder.setFlags(1, 1, new Flags(Flags.Flag.DELETED), true);
            folder.expunge();
            folder.close(false);
            if (!folder.renameTo(store.getFolder(name))) {
                throw new MessagingException("RENAME to name=" + name + " failed");
            }
        }
    }

    private void waitForEveryClient(ReleaseCluster cluster) throws Exception {
        Set<String> earlierNames = Set.copyOf(completeFolderNames);
        for (int nodeId : NODE_IDS) {
            cluster.waitUntil(() -> completeFolderNames.stream()
                    .anyMatch(name -> name.startsWith("Node " + nodeId) && !earlierNames.contains(name)));
        }
    }

    private void checkAndDeleteFolders(ReleaseCluster cluster) throws MessagingException {
        try (Store store = cluster.openStore(0, LOAD_USER)) {
            for (String name : completeFolderNames) {
                try (Folder folder = store.getFolder(name)) {
                    folder.open(Folder.READ_ONLY);
                    assertThat(folder.getMessages())
                            .as(name)
                            .hasSize(COPIED_MESSAGE_COUNT)
                            .allSatisfy(message -> {
                                assertThat(message.isSet(Flags.Flag.FLAGGED)).isTrue();
                                assertThat(message.getContent().toString()).startsWith("Body of load");
                            });
                }
            }
            for (Folder folder : store.getDefaultFolder().list("Node*")) {
                assertThat(folder.delete(false)).isTrue();
            }
        }
    }
}

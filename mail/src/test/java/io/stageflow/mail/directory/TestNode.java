package io.stageflow.mail.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.codec.digest.Crypt;

/**
 * The user file and the directory of one node. Every file also has the user ann@a.test. Only the test's calls reach the
 * registry, and the clock advances only by {@link #advanceClock}, so a test is deterministic.
 */
final class TestNode {
    Path indexFile;
    FileUserStore store;
    StoredDirectory directory;
    volatile boolean isIsolated;

    private final TestCluster cluster;
    private final Path nodeDirectory;
    private final AtomicLong nowNanos = new AtomicLong();
    private int writeCount;

    TestNode(TestCluster cluster, Path parentDirectory, String... lines) throws IOException {
        this.cluster = cluster;
        this.nodeDirectory = Files.createTempDirectory(parentDirectory, "node");
        wipeDisk();
        startNode(lines);
    }

    static String formatUser(String address, String password) {
        return "user " + address + " " + Crypt.crypt(password, "$5$rounds=1000$salt");
    }

    /** The next start uses an empty data directory. */
    void wipeDisk() throws IOException {
        indexFile = Files.createTempDirectory(nodeDirectory, "data").resolve("users.index");
    }

    void restartNode(String... lines) throws IOException {
        directory.close();
        startNode(lines);
    }

    void loadFile(String... lines) throws IOException {
        writeFile(lines);
        store.checkForChange();
        store.checkForChange();
        store.synchronizeRegistry();
    }

    /** Ends the wait for other nodes to record a version, and the validity of the last read of the registry. */
    void advanceClock() {
        advanceClock(Duration.ofHours(1));
    }

    void advanceClock(Duration duration) {
        nowNanos.addAndGet(duration.toNanos());
    }

    String resolveMailbox(String address) {
        store.synchronizeRegistry();
        return directory.resolveRecipient(address).join().getFirst().mailbox();
    }

    String logIn(String address, String password) {
        store.synchronizeRegistry();
        return directory.authenticate(address, password).join().orElseThrow().mailbox();
    }

    private void startNode(String... lines) throws IOException {
        store = new FileUserStore(writeFile(lines), indexFile, TestCluster.DOMAINS, nowNanos::get);
        directory = cluster.startDirectory(
                store,
                () -> !isIsolated && !Thread.currentThread().getName().equals("directory-registry"),
                nowNanos::get);
        store.synchronizeRegistry();
    }

    Path writeFile(String... lines) throws IOException {
        Path newFile =
                Files.writeString(nodeDirectory.resolve("new.txt"), "user ann@a.test *\n" + String.join("\n", lines));
        Files.setLastModifiedTime(newFile, FileTime.fromMillis(1000L * ++writeCount));
        return Files.move(newFile, nodeDirectory.resolve("users.txt"), StandardCopyOption.ATOMIC_MOVE);
    }
}

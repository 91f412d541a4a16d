package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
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
        confirmHeldFile();
    }

    static String formatUser(String address, String password) {
        return "user " + address + " " + Crypt.crypt(password, "$5$rounds=1000$salt");
    }

    /** The next start uses an empty data directory. */
    void wipeDisk() throws IOException {
        indexFile = Files.createTempDirectory(nodeDirectory, "data").resolve("users.index");
    }

    /** Confirms the file if the node holds it. */
    void restartNode(String... lines) throws IOException {
        restartWithoutConfirming(lines);
        confirmHeldFile();
    }

    void restartWithoutConfirming(String... lines) throws IOException {
        directory.close();
        startNode(lines);
    }

    /** Confirms the file if the node holds it. */
    void loadFile(String... lines) throws IOException {
        offerFile(lines);
        confirmHeldFile();
    }

    void offerFile(String... lines) throws IOException {
        offerContent(formatContent(lines));
    }

    void offerContent(String content) throws IOException {
        writeContent(content);
        store.checkForChange();
        store.checkForChange();
        store.synchronizeRegistry();
    }

    void confirmHeldFile() throws IOException {
        UserFileStatus.Hold hold = store.getStatus().hold();
        if (hold != null) {
            store.confirmVersion(hold.version());
            store.synchronizeRegistry();
        }
    }

    void attachMailbox(String address, String mailbox) {
        store.synchronizeRegistry();
        cluster.createAssignments(directory).attachMailbox(address, mailbox);
    }

    void detachMailbox(String address) {
        store.synchronizeRegistry();
        cluster.createAssignments(directory).detachMailbox(address);
    }

    void assertUnavailable(String address) {
        assertThatThrownBy(() -> resolveMailbox(address)).as(address).hasCauseInstanceOf(UnavailableException.class);
    }

    /** Ends the validity of the last read of the registry. */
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
        store = new FileUserStore(writeContent(formatContent(lines)), indexFile, TestCluster.DOMAINS);
        store.setFormatCondition(() -> !cluster.isUpgrading);
        directory = cluster.startDirectory(
                store,
                () -> !isIsolated && !Thread.currentThread().getName().equals("directory-registry"),
                nowNanos::get);
        store.synchronizeRegistry();
    }

    static String formatContent(String... lines) {
        return "user ann@a.test *\n" + String.join("\n", lines) + "\n";
    }

    Path getUserFile() {
        return nodeDirectory.resolve("users.txt");
    }

    Path writeContent(String content) throws IOException {
        Path newFile = Files.writeString(nodeDirectory.resolve("new.txt"), content);
        Files.setLastModifiedTime(newFile, FileTime.fromMillis(1000L * ++writeCount));
        return Files.move(newFile, getUserFile(), StandardCopyOption.ATOMIC_MOVE);
    }
}

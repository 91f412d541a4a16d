package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.Crypt;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores and imports into a cluster that a restore has filled. Each test has a user of its own. */
@Timeout(300)
class RepeatedRestoreTest {
    private static final String LONG_NAME = "x".repeat(490);

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;
    private static Path snapshot;
    private static long recreatedUidValidity;

    @BeforeAll
    static void restoreCluster() throws Exception {
        Path oldDirectory = directory.resolve("old");
        try (ProductionCluster original = startCluster(oldDirectory)) {
            writeFolder(oldDirectory, "ann", "", 1);
            writeFolder(oldDirectory, "ann", ".Deleted", 1);
            original.runCommand("mailbox import --uid-validity keep ann@example.test ann")
                    .assertResult(0, "2 messages");
            original.runImap("ann", "DELETE Deleted", "APPEND INBOX {8+}\r\nappended");
            writeFolder(oldDirectory, "ida", "", 1);
            writeFolder(oldDirectory, "ida", ".Trash", 1);
            original.runCommand("mailbox import --uid-validity keep ida@example.test ida")
                    .assertResult(0, "2 messages");
            original.runImap("ida", "APPEND Trash {1+}\r\ni", "DELETE Trash");
            original.runImap("bob", "APPEND INBOX {1+}\r\nb");
            original.runImap("cy", "CREATE " + LONG_NAME, "APPEND " + LONG_NAME + " {1+}\r\nc");
            original.runImap("dee", "APPEND INBOX {1+}\r\nd", "CREATE Work", "APPEND Work {1+}\r\nw");
            writeSingleUidMaildir(oldDirectory, /* hasMessage= */ false);
            original.runCommand("mailbox import --uid-validity keep gus@example.test gus")
                    .assertResult(0, "0 messages");
            original.runImap("cy", "UNSUBSCRIBE Junk");
            original.runImap("hal", "UNSUBSCRIBE Junk");
            original.runImap("fay", "CREATE Trash");
            snapshot = Path.of(original.runCommand("backup " + directory.resolve("backup"))
                    .output()
                    .replaceFirst("(?s):.*", ""));
            original.runImap("fay", "DELETE Trash", "CREATE Trash");
            recreatedUidValidity = readTrashUidValidity(original, "fay");
        }
        cluster = startCluster(directory.resolve("new"));
        cluster.runCommand("restore --keep-uid-validity " + snapshot).assertResult(0, "0 errors");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void importContinuesWhereTheSnapshotWas() throws Exception {
        writeFolder(directory.resolve("new"), "ann", "", 3);
        writeFolder(directory.resolve("new"), "ann", ".Deleted", 1);

        cluster.runCommand("mailbox import ann@example.test ann").assertResult(1, "folder=Deleted has 1 unknown files");
        cluster.runCommand("mailbox import --unknown-files skip ann@example.test ann")
                .assertResult(0, "2 messages imported");

        assertThat(cluster.runImap("ann", "EXAMINE INBOX", "SEARCH LARGER 7")).contains("* 4 EXISTS", "* SEARCH 2");
        assertThat(cluster.runImap("ann", "LIST \"\" Deleted")).isEmpty();
    }

    @Test
    void importReusesNoUidOfAFolderThatWasDeletedBeforeTheSnapshot() throws Exception {
        writeFolder(directory.resolve("new"), "ida", "", 1);
        writeFolder(directory.resolve("new"), "ida", ".Trash", 2);

        cluster.runCommand("mailbox import --uid-validity keep --unknown-files skip ida@example.test ida")
                .assertResult(0, "1 messages imported");

        assertThat(readTrashUidValidity(cluster, "ida")).isGreaterThan(7);
    }

    @Test
    void importAddsAMessageWhoseUidWasAbsentAtTheSnapshot() throws Exception {
        writeSingleUidMaildir(directory.resolve("new"), /* hasMessage= */ true);

        cluster.runCommand("mailbox import gus@example.test gus").assertResult(1, "1 unknown files");
        cluster.runCommand("mailbox import --unknown-files import gus@example.test gus")
                .assertResult(0, "1 messages imported");

        assertThat(cluster.runImap("gus", "EXAMINE INBOX")).contains("* 1 EXISTS");
    }

    @Test
    void importAndExportRefuseAnAddressThatOnlyTheCatchAllMatches() throws Exception {
        writeFolder(directory.resolve("new"), "ann", "", 3);
        cluster.runCommand("mailbox import nobody@example.test ann").assertResult(1, "no user nobody@example.test");
        cluster.runCommand("mailbox export nobody@example.test out").assertResult(1, "no user nobody@example.test");
    }

    @Test
    void mailboxRestoreFailsUntilTheExpungedCopyIsBack() throws Exception {
        String command = "restore --mailbox bob@example.test " + snapshot;
        String folder = "Restored-" + snapshot.getFileName() + "/INBOX";
        cluster.runCommand(command).assertResult(0, "; 1 messages transferred");
        cluster.runImap("bob", "SELECT " + folder, "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE");

        cluster.runCommand(command).assertResult(1, "lacks 1 messages", "delete that folder");
        cluster.runImap("bob", "DELETE " + folder);
        cluster.runCommand(command).assertResult(0, "; 1 messages transferred");
        assertThat(cluster.runImap("bob", "EXAMINE " + folder)).contains("* 1 EXISTS");
    }

    @Test
    void mailboxRestoreShortensALongName() {
        String command = "restore --mailbox cy@example.test " + snapshot;
        cluster.runCommand(command).assertResult(0, "; 1 messages transferred", "is in folder=Restored-");
        cluster.runCommand(command).assertResult(0, "; 0 messages transferred");
    }

    @Test
    void clusterRestoreKeepsLaterSubscriptions() throws Exception {
        cluster.runImap("bob", "CREATE Later", "SUBSCRIBE Later");

        cluster.runCommand("restore --keep-uid-validity " + snapshot).assertResult(0, "; 0 messages transferred");

        assertThat(cluster.runImap("bob", "LSUB \"\" Later")).isNotEmpty();
    }

    @Test
    void clusterRestoreKeepsALaterSubscriptionToJunk() throws Exception {
        assertThat(cluster.runImap("cy", "LSUB \"\" Junk")).isEmpty();
        cluster.runImap("cy", "SUBSCRIBE Junk");

        cluster.runCommand("restore --keep-uid-validity " + snapshot).assertResult(0, "; 0 messages transferred");

        assertThat(cluster.runImap("cy", "LSUB \"\" Junk")).isNotEmpty();
    }

    @Test
    void clusterRestoreKeepsALaterSubscriptionOfAnUnusedMailbox() throws Exception {
        assertThat(cluster.runImap("hal", "LSUB \"\" Junk")).isEmpty();
        cluster.runImap("hal", "SUBSCRIBE Junk");

        cluster.runCommand("restore --keep-uid-validity " + snapshot).assertResult(0, "; 0 messages transferred");

        assertThat(cluster.runImap("hal", "LSUB \"\" Junk"))
                .as("later subscription of a mailbox without used folders")
                .isNotEmpty();
    }

    @Test
    void clusterRestoreLowersNoUidValidityWithoutConsent() throws Exception {
        try (ProductionCluster renewed = startCluster(directory.resolve("renewed"))) {
            renewed.runCommand("restore " + snapshot).assertResult(1, "Pass either --keep-uid-validity");
            renewed.runCommand("restore --new-uid-validity " + snapshot).assertResult(0, "0 errors");

            assertThat(readTrashUidValidity(renewed, "fay"))
                    .as("UIDVALIDITY of the restored Trash")
                    .isGreaterThanOrEqualTo(recreatedUidValidity);
        }
    }

    @Test
    void clusterRestoreFindsARenamedFolderAndRefillsAnErasedMailbox() throws Exception {
        cluster.runImap("dee", "RENAME Work Projects");
        cluster.runCommand("restore --keep-uid-validity " + snapshot)
                .assertResult(0, "; 0 messages transferred", "is in folder=Projects");

        cluster.runCommand("mailbox delete dee@example.test --yes").assertResult(0, "dee@example.test");
        cluster.runCommand("restore --keep-uid-validity " + snapshot).assertResult(0, "; 2 messages transferred");
        assertThat(cluster.runImap("dee", "EXAMINE INBOX")).contains("* 1 EXISTS");
    }

    @Test
    void quickBackupCopiesNoDamagedMessage(@TempDir Path backup) throws Exception {
        cluster.runImap("eve", "APPEND INBOX {5+}\r\nfirst");
        cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
        Path pack = findPack(backup, "eve");
        Files.writeString(pack, Files.readString(pack, ISO_8859_1).replace("first", "fxrst"), ISO_8859_1);
        cluster.runImap("eve", "APPEND INBOX {6+}\r\nsecond");

        cluster.runCommand("backup --quick " + backup).assertResult(0, "; 2 messages transferred");
    }

    @Test
    void restoreWithARepairedPackReportsWhatItHasLeftOut(@TempDir Path backup) throws Exception {
        cluster.runImap("fay", "APPEND INBOX {1+}\r\nf");
        cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
        Path pack = findPack(backup, "fay");
        Path movedPack = Files.move(pack, backup.resolve("pack"));
        cluster.runCommand("restore --mailbox fay@example.test " + backup).assertResult(1, "damaged packs");
        Files.move(movedPack, pack);

        cluster.runCommand("restore --mailbox fay@example.test " + backup).assertResult(1, "lacks 1 messages");
    }

    @Test
    void snapshotSucceedsOneThatIsAheadOfTheClock(@TempDir Path backup) throws Exception {
        String first = cluster.runCommand("backup " + backup).output().replaceFirst("(?s):.*", "");
        Files.move(Path.of(first), backup.resolve("29990101T000000Z"));

        cluster.runCommand("backup " + backup).assertResult(0, "ahead of this host's clock");

        CommandResult.runCommand("verify-backup", backup).assertResult(0, "29990101T000001Z");
    }

    private static long readTrashUidValidity(ProductionCluster target, String user) throws Exception {
        return Long.parseLong(String.join("", target.runImap(user, "STATUS Trash (UIDVALIDITY)"))
                .replaceFirst("(?s).*UIDVALIDITY (\\d+).*", "$1"));
    }

    private static Path findPack(Path backup, String user) throws IOException {
        String pattern = ".*" + DigestUtils.sha256Hex(user + "@example.test") + "/[0-9a-f]+";
        try (Stream<Path> packs =
                Files.find(backup, 5, (path, _) -> path.toString().matches(pattern))) {
            return packs.findAny().orElseThrow();
        }
    }

    private static ProductionCluster startCluster(Path clusterDirectory) throws Exception {
        PrivateFiles.writeString(
                Files.createDirectories(clusterDirectory).resolve("users.txt"),
                Stream.of("ann", "bob", "cy", "dee", "eve", "fay", "gus", "hal", "ida", "rest")
                        .map(user -> "user %s@example.test %s\n".formatted(user, Crypt.crypt("secret", "$6$" + user)))
                        .collect(Collectors.joining("", "", "alias @example.test rest@example.test\n")));
        ProductionCluster started = new ProductionCluster(clusterDirectory, """
                directory.type = file
                directory.file = users.txt
                directory.domains = example.test
                directory.postmaster = ann@example.test
                """);
        started.waitUntil("cluster status", result -> result.exitCode() == 0);
        return started;
    }

    private static void writeSingleUidMaildir(Path clusterDirectory, boolean hasMessage) throws IOException {
        Path messages = Files.createDirectories(clusterDirectory.resolve("data-0/migration/gus/cur"));
        if (hasMessage) {
            Files.writeString(messages.resolve("m1"), "\nm1");
        }
        Files.writeString(messages.resolveSibling("dovecot-uidlist"), "3 V7 N2\n" + (hasMessage ? "1 :m1\n" : ""));
    }

    private static void writeFolder(Path clusterDirectory, String user, String name, int messageCount)
            throws IOException {
        Path messages = Files.createDirectories(clusterDirectory.resolve("data-0/migration", user, name, "cur"));
        StringBuilder uidList = new StringBuilder("3 V7 N" + (messageCount + 1) + "\n");
        for (int uid = 1; uid <= messageCount; uid++) {
            Files.writeString(messages.resolve("m" + uid), "\nm" + uid);
            uidList.append(uid).append(" :m").append(uid).append('\n');
        }
        Files.writeString(messages.resolveSibling("dovecot-uidlist"), uidList);
    }
}

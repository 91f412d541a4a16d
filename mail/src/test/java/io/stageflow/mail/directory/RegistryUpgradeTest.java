package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.mail.directory.UserFileStatus.WaitingUser;
import io.stageflow.mail.proto.AddressHistory;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegisterUpdate;
import io.stageflow.mail.proto.RegistryRoot;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads a registry and an index that have no versions of the user file. The resource describes the edits, and has the
 * mailbox that the writing release gave each user.
 */
class RegistryUpgradeTest {
    private static final String REGISTER_PREFIX = "register.";
    private static final String MAILBOX_PREFIX = "mailbox.";
    /** The index that release 0.1.0 wrote for the users ann@a.test and bob@a.test. */
    private static final String VERSION_1_INDEX =
            "U0ZVU0VSUwEdaQeE4IHcVgAAAAAAAABEAAAAAAAAAAIAAAAOCgphbm5AYS50ZXN0KAEAAA"
                    + "AOCgpib2JAYS50ZXN0KAIAAAAAAAAAAPpH/gAAAAAgAAAAAAAAAAAMsI8AAAAAMg==";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final Properties fixture = new Properties();

    @BeforeEach
    void readFixture() throws IOException {
        try (InputStream input = getClass().getResourceAsStream("/directory/registry-09183ccf.properties")) {
            fixture.load(input);
        }
    }

    @Test
    void keepsEveryAssignmentOnAnUpgradedNodeAndOnANewOne() throws IOException {
        writeRegisters();
        TestNode upgraded = upgradeNode(decodeProperty("index"), fixture.getProperty("file"));
        checkAssignments(List.of(upgraded, new TestNode(cluster, testDirectory, fixture.getProperty("file"))));
    }

    @Test
    void keepsEveryAssignmentWithoutAnIndex() throws IOException {
        writeRegisters();
        checkAssignments(List.of(new TestNode(cluster, testDirectory, fixture.getProperty("file"))));
    }

    @Test
    void keepsEveryAssignmentOfABackup() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, fixture.getProperty("file"));
        RegistryTransfer transfer = new RegistryTransfer(new AccountRegistry(cluster));
        for (Map.Entry<String, String> register :
                readProperties(REGISTER_PREFIX).entrySet()) {
            RegisterUpdate update = RegisterUpdate.parseFrom(Base64.getDecoder().decode(register.getValue()));
            if (update.getIndex() == 0) {
                transfer.restoreRegister(RegisterImage.newBuilder()
                        .setName(getRegisterName(register.getKey()))
                        .setValue(update.getNewValue())
                        .build());
            }
        }
        checkAssignments(List.of(node));
    }

    @Test
    void upgradedNodeRepeatsNoRemovalThatAnEarlierReleaseHasRecorded() throws IOException {
        String address = readProperties(MAILBOX_PREFIX).keySet().iterator().next();
        String formerLine = formatUser(address, "former");
        String nextLine = formatUser(address, "next");
        TestNode node = new TestNode(cluster, testDirectory, formerLine);
        RegistryRoot root = RegistryRoot.parseFrom(readRegister(""));
        long removalEpoch = root.getEpoch() + 1;
        writeRegister("", root.toBuilder().setEpoch(removalEpoch).build().toByteString());
        writeRegister(
                address,
                AddressHistory.newBuilder()
                        .addAssignments(createAssignment(address, formerLine).setRemovalEpoch(removalEpoch))
                        .addAssignments(createAssignment(address + "~next", nextLine))
                        .build()
                        .toByteString());

        node.loadFile();
        node.loadFile(nextLine);

        assertThat(node.logIn(address, "next")).isEqualTo(address + "~next");
    }

    @Test
    void servesUnchangedLinesAndWritesNothingDuringARollingUpgrade() throws IOException {
        writeRegisters();
        cluster.isUpgrading = true;
        String file = fixture.getProperty("file");
        TestNode node = upgradeNode(decodeProperty("index"), file);
        Map<String, String> mailboxes = readProperties(MAILBOX_PREFIX);
        mailboxes.forEach(
                (address, mailbox) -> assertThat(node.resolveMailbox(address)).isEqualTo(mailbox));

        node.loadFile(file.replaceFirst("user plain@.*", ""));
        node.restartNode(file.replaceFirst("user replaced@.*", "user replaced@a.test *"), "user new@a.test *");
        List.of("plain@a.test", "replaced@a.test", "new@a.test").forEach(node::assertUnavailable);
        assertThat(node.indexFile).hasBinaryContent(decodeProperty("index"));
        for (Map.Entry<String, String> register :
                readProperties(REGISTER_PREFIX).entrySet()) {
            RegisterUpdate update = RegisterUpdate.parseFrom(Base64.getDecoder().decode(register.getValue()));
            if (update.getIndex() == 0) {
                assertThat(readRegister(getRegisterName(register.getKey())))
                        .isEqualTo(update.getNewValue().toByteArray());
            }
        }

        cluster.isUpgrading = false;
        assertThat(node.resolveMailbox("new@a.test")).isEqualTo("new@a.test");
        assertThat(node.store.getStatus().waitingUsers())
                .extracting(WaitingUser::address)
                .containsExactly("plain@a.test", "replaced@a.test");
    }

    @Test
    void keepsMailFromBeforeTheRegistryWithThePresentUsersOnly() throws IOException {
        List.of("ann@a.test", "bob@a.test", "carol@a.test").forEach(cluster::deliverMessage);
        TestNode node = upgradeNode(Base64.getDecoder().decode(VERSION_1_INDEX));
        node.loadFile(formatUser("bob@a.test", "second"), formatUser("carol@a.test", "second"), "user dave@a.test *");
        assertThat(node.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");
        assertThat(node.resolveMailbox("dave@a.test")).isEqualTo("dave@a.test");
        assertThat(node.logIn("bob@a.test", "second")).isNotEqualTo("bob@a.test");
        node.assertUnavailable("carol@a.test");
    }

    @Test
    void givesMailFromBeforeTheRegistryToNoUserWhoIsAddedDuringTheUpgrade() throws IOException {
        cluster.deliverMessage("carol@a.test");
        TestNode node = upgradeNode(Base64.getDecoder().decode(VERSION_1_INDEX), formatUser("carol@a.test", "first"));
        node.assertUnavailable("carol@a.test");
        node.detachMailbox("carol@a.test");
        assertThat(node.logIn("carol@a.test", "first")).isNotEqualTo("carol@a.test");
    }

    private TestNode upgradeNode(byte[] index, String... lines) throws IOException {
        cluster.isUnavailable = true;
        TestNode node = new TestNode(cluster, testDirectory);
        node.wipeDisk();
        Files.write(node.indexFile, index);
        cluster.isUnavailable = false;
        node.restartNode(lines);
        return node;
    }

    /** An update returns the register's value, and this one changes none. */
    private byte[] readRegister(String name) {
        return cluster.executeCommand(
                        "Registry:" + name, RegisterUpdate.getDefaultInstance().toByteArray())
                .join();
    }

    private void writeRegister(String name, ByteString value) {
        RegisterUpdate update = RegisterUpdate.newBuilder()
                .setExpectedValue(ByteString.copyFrom(readRegister(name)))
                .setNewValue(value)
                .build();
        cluster.executeCommand("Registry:" + name, update.toByteArray()).join();
    }

    private static Assignment.Builder createAssignment(String mailbox, String line) {
        return Assignment.newBuilder()
                .setMailbox(mailbox)
                .setCredential(
                        ByteString.copyFrom(DigestUtils.sha256(line.strip().split(" ", -1)[2])));
    }

    /** Checks the mailboxes before and after a password change of every user, and those of the next users. */
    private void checkAssignments(List<TestNode> nodes) throws IOException {
        Map<String, String> mailboxes = readProperties(MAILBOX_PREFIX);
        assertThat(mailboxes).hasSize(9);
        List<String> changedLines = new ArrayList<>();
        List<String> nextLines = new ArrayList<>();
        mailboxes.forEach((address, mailbox) -> {
            nodes.forEach(node -> assertThat(node.resolveMailbox(address)).isEqualTo(mailbox));
            changedLines.add(formatUser(address, "changed"));
            nextLines.add(formatUser(address, "next"));
        });
        for (TestNode node : nodes) {
            node.loadFile(changedLines.toArray(String[]::new));
            if (node == nodes.getFirst()) {
                assertThat(node.store.getStatus().waitingUsers().stream()
                                .collect(Collectors.toMap(WaitingUser::address, WaitingUser::candidateMailbox)))
                        .isEqualTo(mailboxes);
                mailboxes.forEach(node::attachMailbox);
            }
            mailboxes.forEach((address, mailbox) ->
                    assertThat(node.logIn(address, "changed")).isEqualTo(mailbox));
        }
        for (TestNode node : nodes) {
            node.loadFile();
            node.loadFile(nextLines.toArray(String[]::new));
            mailboxes
                    .keySet()
                    .forEach(address -> assertThat(node.logIn(address, "next"))
                            .isNotIn(mailboxes.values())
                            .isNotIn(List.of(
                                    fixture.getProperty("former_mailboxes").split(" "))));
        }
    }

    private void writeRegisters() {
        readProperties(REGISTER_PREFIX)
                .keySet()
                .forEach(name -> cluster.executeCommand(
                                "Registry:" + getRegisterName(name), decodeProperty(REGISTER_PREFIX + name))
                        .join());
    }

    /** {@code propertyName} is the register's index, a dot and its name. */
    private static String getRegisterName(String propertyName) {
        return propertyName.substring(propertyName.indexOf('.') + 1);
    }

    private byte[] decodeProperty(String name) {
        return Base64.getDecoder().decode(fixture.getProperty(name));
    }

    private Map<String, String> readProperties(String prefix) {
        Map<String, String> values = new TreeMap<>();
        fixture.stringPropertyNames().stream()
                .filter(name -> name.startsWith(prefix))
                .forEach(name -> values.put(name.substring(prefix.length()), fixture.getProperty(name)));
        return values;
    }
}

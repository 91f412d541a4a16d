package io.stageflow.mail.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.MessageLite;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.directory.AccountIds;
import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.LdapUserStore;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.UserStore;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.lifecycle.RestoreTarget;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.BodyRanges;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.KeyPage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessagePageRequest;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegisterImages;
import io.stageflow.mail.proto.RestoreBatch;
import io.stageflow.mail.proto.RestoreProgress;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import io.stageflow.mail.registry.RegistryStage;
import io.stageflow.mail.registry.RegistryTransfer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up and restores in-memory clusters that share an LDAP server, or have user files. */
class SnapshotRestoreTest {
    private static final String ANN = "ann@a.test";
    private static final LocalDomains DOMAINS = new LocalDomains(Set.of("a.test", "bücher.test"), ANN);
    private static final List<String> ADDRESSES =
            IntStream.range(0, 24).mapToObj("user%d@a.test"::formatted).toList();

    @TempDir
    Path backupDirectory;

    @TempDir
    Path userDirectory;

    private final List<String> reports = new CopyOnWriteArrayList<>();
    private InMemoryDirectoryServer ldapServer;
    private Cluster original;
    private Cluster rebuilt;

    @BeforeEach
    void startClusters() throws Exception {
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig("o=test");
        config.setSchema(null);
        config.setListenerConfigs(
                InMemoryListenerConfig.createLDAPConfig("ldap", InetAddress.ofLiteral("127.0.0.1"), 0, null));
        ldapServer = new InMemoryDirectoryServer(config);
        ldapServer.add("dn: o=test", "objectClass: organization");
        ldapServer.startListening();
        original = new Cluster();
        rebuilt = new Cluster();
    }

    @AfterEach
    void stopClusters() {
        original.directory.close();
        rebuilt.directory.close();
        ldapServer.close();
    }

    @Test
    void keepsTheOwnersOfMailboxesThatAreCreatedBetweenShards() throws Exception {
        writeBackup(new KeyShard(1, 2));
        for (String address : ADDRESSES) {
            addEntry(address);
            original.deliverMessage(original.resolveMailbox(address));
        }
        writeBackup(new KeyShard(2, 2));
        List<String> replacedAddresses = ADDRESSES.subList(0, 12);
        for (String address : replacedAddresses) {
            replaceEntry(address);
        }

        restoreBackup();

        for (String address : ADDRESSES) {
            boolean hasMail = new KeyShard(2, 2).containsKey(address) && !replacedAddresses.contains(address);
            assertThat(rebuilt.countMessages(address)).as(address).isEqualTo(hasMail ? 1 : 0);
        }
        assertThat(reports).noneMatch(report -> report.contains("directory attach"));
    }

    @Test
    void givesANewEntryNoMailboxWhoseRegistersTheBackupLacks() throws Exception {
        addEntry(ANN);
        original.deliverMessage(original.resolveMailbox(ANN));
        original.omitsAccountRegisters = true;
        writeBackup(KeyShard.ALL);
        replaceEntry(ANN);

        restoreBackup();

        assertThat(rebuilt.countMessages(ANN)).isZero();
        assertThat(reports).anyMatch(report -> report.contains("directory attach " + ANN));
    }

    @Test
    void discardsAssignmentsFromBeforeTheRestore() throws Exception {
        addEntry(ANN);
        original.deliverMessage(original.resolveMailbox(ANN));
        writeBackup(KeyShard.ALL);
        replaceEntry(ANN);
        assertThat(rebuilt.resolveMailbox(ANN)).isEqualTo(ANN);

        restoreBackup();

        assertThat(rebuilt.countMessages(ANN)).isZero();
    }

    @Test
    void restoresTheNewestRegisterOfAllShards() throws Exception {
        for (String address : ADDRESSES) {
            addEntry(address);
            original.deliverMessage(original.resolveMailbox(address));
        }
        writeBackup(new KeyShard(2, 2));
        for (String address : ADDRESSES) {
            replaceEntry(address);
            original.deliverMessage(original.resolveMailbox(address));
        }
        writeBackup(new KeyShard(1, 2));

        restoreBackup();

        assertThat(ADDRESSES)
                .filteredOn(new KeyShard(1, 2)::containsKey)
                .isNotEmpty()
                .allSatisfy(address -> assertThat(rebuilt.registry.findLastMailbox(address))
                        .contains(original.resolveMailbox(address)));
    }

    @Test
    void bindsUnownedMailUnderTheSecondAddressOfAnEntry() throws Exception {
        original.deliverMessage(ANN);
        // The root register of a cluster that has never used LDAP.
        new RegistryTransfer(original.registry).restoreRegister(RegisterImage.getDefaultInstance());
        writeBackup(KeyShard.ALL);
        ldapServer.add("dn: cn=ann,o=test", "objectClass: inetOrgPerson", "mail: " + ANN, "mail: a.smith@a.test");

        restoreBackup();

        ldapServer.modify("dn: cn=ann,o=test", "changetype: modify", "delete: mail", "mail: " + ANN);
        assertThat(rebuilt.countMessages("a.smith@a.test")).isOne();
    }

    @Test
    void reportsAListedMessageWhoseBodyIsReclaimed() throws Exception {
        original.deliverMessage(ANN);
        original.runtime.setReadFailure(0, new BodyReclaimedException("reclaimed"));

        writeBackup(KeyShard.ALL);

        assertThat(reports).anyMatch(report -> report.contains("has no copy left"));
    }

    @Test
    void reportsNoLossForAnUnreadableMessage() throws Exception {
        original.deliverMessage(ANN);
        original.runtime.setReadFailure(0, new BodyUnreadableException("read error"));
        writeBackup(KeyShard.ALL);
        assertThat(reports)
                .anyMatch(report -> report.contains("cannot read"))
                .noneMatch(report -> report.contains("no copy left"));
    }

    @Test
    void keepsTheMailboxOfAUserWithAnotherFormOfTheDomain() throws Exception {
        original = replaceCluster(original, formatUser(ANN, "a") + formatUser("uwe@bücher.test", "u"));
        original.deliverMessage(original.resolveMailbox("uwe@bücher.test"));
        writeBackup(KeyShard.ALL);
        rebuilt = replaceCluster(rebuilt, formatUser(ANN, "a") + formatUser("uwe@xn--bcher-kva.test", "u"));

        restoreBackup();

        assertThat(rebuilt.countMessages("uwe@xn--bcher-kva.test")).isOne();
    }

    /** Bob may have been renamed to Ann's address, or Ann may have got his hash and his address as an alias. */
    @Test
    void assignsNeitherMailboxAfterAPossibleRenameToAnotherUsersAddress() throws Exception {
        prepareRenameToReusedAddress();

        restoreBackup();

        assertThat(rebuilt.countMessages(ANN)).isZero();
        assertThat(String.join("\n", reports)).contains("attach ann@a.test ann@a.test", "attach ann@a.test bob@a.test");
    }

    @Test
    void prefersAConfirmedAddressToARename() throws Exception {
        prepareRenameToReusedAddress();

        restoreBackup(ANN);

        assertThat(rebuilt.countMessages(ANN)).isOne();
        assertThat(rebuilt.resolveMailbox(ANN)).isEqualTo(ANN);
    }

    @Test
    void verifiesASnapshotThroughASymbolicLink() throws Exception {
        original.deliverMessage(ANN);
        writeBackup(KeyShard.ALL);
        Path link = Files.createSymbolicLink(
                userDirectory.resolve("latest"),
                SnapshotSet.openSnapshots(backupDirectory).directory());
        TransferJobs jobs = new TransferJobs(1, reports::add);

        SnapshotSet.openSnapshots(link).verifyFiles(jobs);

        assertThat(jobs.getTotals().messageCount()).isOne();
    }

    /** A later time would shrink the gap that prevents the reuse of UIDs. */
    @Test
    void rejectsAHeaderWithADamagedTime() throws Exception {
        writeBackup(KeyShard.ALL);
        Path file = SnapshotSet.openSnapshots(backupDirectory).directory().resolve(Snapshot.HEADER_NAME);
        Files.writeString(file, Files.readString(file).replace("seconds\":1", "seconds\":3"));

        assertThatThrownBy(() -> SnapshotSet.openSnapshots(backupDirectory)).hasMessageContaining("is damaged");
    }

    @Test
    void restoreOfOneMailboxIgnoresNewSnapshotsOfOtherShards() throws Exception {
        original.deliverMessage(ANN);
        int shardNumber = new KeyShard(1, 2).containsKey(ANN) ? 1 : 2;
        for (int number : List.of(shardNumber, 3 - shardNumber)) {
            writeBackup(new KeyShard(number, 2));
            new SnapshotRestore(
                            new StoredMailClient(rebuilt),
                            new TransferJobs(1, reports::add),
                            SnapshotSet.openSnapshots(backupDirectory),
                            /* keepsUidValidity= */ true)
                    .restoreBeside(ANN, ANN);
        }

        assertThat(rebuilt.snapshotIds).hasSize(1);
    }

    @Test
    void erasureReportsTheMailboxThatARestoreHasDetached() throws Exception {
        original = replaceCluster(original, formatUser(ANN, "a"));
        original.deliverMessage(original.resolveMailbox(ANN));
        writeBackup(KeyShard.ALL);
        rebuilt = replaceCluster(rebuilt, formatUser(ANN, "b"));
        restoreBackup();
        assertThat(rebuilt.countMessages(ANN)).isZero();

        assertThatThrownBy(() -> new AccountMailboxes(new StoredMailClient(rebuilt))
                        .requireNoDetachedMail(rebuilt.resolveMailbox(ANN)))
                .hasMessageContaining("earlier mailboxes=[" + ANN + "]");
    }

    @Test
    void restoresMailboxesByIdWhateverTheAddressesAndHashes() throws Exception {
        String bobId = "id=" + AccountIds.formatId("bob@a.test");
        original = replaceCluster(original, "user ann@a.test * id=1\n" + formatUser("bob@a.test", "b"));
        original.deliverMessage(original.resolveMailbox(ANN));
        original.deliverMessage(original.resolveMailbox("bob@a.test"));
        writeBackup(KeyShard.ALL);
        rebuilt = replaceCluster(
                rebuilt,
                "user ann@a.test * id=2\nuser smith@a.test * id=1\nuser robert@a.test * " + bobId + "\n"
                        + formatUser("bob@a.test", "b"));

        restoreBackup();

        assertThat(List.of(ANN, "smith@a.test", "robert@a.test"))
                .map(rebuilt::countMessages)
                .containsExactly(0L, 1L, 1L);
        assertThatThrownBy(() -> rebuilt.resolveMailbox("bob@a.test")).hasMessageContaining("unavailable");
        assertThat(reports).noneMatch(report -> report.contains("no user"));
        assertThat(new AccountMailboxes(new StoredMailClient(rebuilt)).findCurrentUser("bob@a.test"))
                .contains("robert@a.test");
    }

    @Test
    void refusesAnIdThatTheNewClusterHasGeneratedForAnotherPerson() throws Exception {
        original = replaceCluster(original, formatUser(ANN, "a"));
        original.deliverMessage(original.resolveMailbox(ANN));
        writeBackup(KeyShard.ALL);
        rebuilt = replaceCluster(rebuilt, formatUser(ANN, "b").strip() + " id=" + AccountIds.formatId(ANN));
        rebuilt.registry.reportGeneratedIds();

        assertThatThrownBy(this::restoreBackup).hasMessageContaining("has run before the restore");
        assertThat(rebuilt.countMessages(ANN)).isZero();
    }

    private void prepareRenameToReusedAddress() throws Exception {
        original = replaceCluster(original, formatUser(ANN, "a") + formatUser("bob@a.test", "b"));
        original.deliverMessage(original.resolveMailbox(ANN));
        original.deliverMessage(original.resolveMailbox("bob@a.test"));
        writeBackup(KeyShard.ALL);
        rebuilt = replaceCluster(rebuilt, formatUser(ANN, "b") + "alias bob@a.test " + ANN + "\n");
    }

    private Cluster replaceCluster(Cluster previous, String userLines) throws IOException {
        previous.directory.close();
        Path file = Files.writeString(
                Files.createTempDirectory(userDirectory, "node").resolve("users.txt"), userLines);
        return new Cluster(new FileUserStore(file, file.resolveSibling("users.index"), DOMAINS));
    }

    private static String formatUser(String address, String hashCharacter) {
        return "user " + address + " $2b$04$" + hashCharacter.repeat(53) + "\n";
    }

    private void addEntry(String address) throws Exception {
        ldapServer.add("dn: cn=%s,o=test".formatted(address), "objectClass: inetOrgPerson", "mail: " + address);
    }

    private void replaceEntry(String address) throws Exception {
        ldapServer.delete("cn=%s,o=test".formatted(address));
        addEntry(address);
    }

    private void writeBackup(KeyShard shard) throws Exception {
        new ClusterBackup(
                        new StoredMailClient(original),
                        new TransferJobs(1, reports::add),
                        SnapshotSet.locateShard(backupDirectory, shard),
                        shard,
                        /* verifiesOldPacks= */ true)
                .writeSnapshot();
    }

    private void restoreBackup(String... confirmedAddresses) throws Exception {
        TransferJobs jobs = new TransferJobs(1, reports::add);
        new SnapshotRestore(
                        new StoredMailClient(rebuilt),
                        jobs,
                        SnapshotSet.openSnapshots(backupDirectory),
                        /* keepsUidValidity= */ false)
                .restoreCluster(KeyShard.ALL, Set.of(confirmedAddresses));
        assertThat(jobs.getTotals().errorCount()).as("%s", reports).isZero();
    }

    /** Serves the admin routes. The messages of a restored folder arrive as deliveries. */
    private final class Cluster implements StoredMailClient.Channel, KeyedClient, KeyDirectory {
        final NavigableSet<String> keys = new ConcurrentSkipListSet<>();
        final InMemoryRuntime<Delivery> runtime =
                new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                        .addKeyedStage("mailbox-write", new RegistryStage<>(new MailboxStage())));
        final AccountRegistry registry = new AccountRegistry(this);
        final Set<String> snapshotIds = new ConcurrentSkipListSet<>();
        final StoredDirectory directory;
        final MailboxInventory inventory;
        final RestoreTarget target;
        boolean omitsAccountRegisters;

        Cluster() {
            this(new LdapUserStore(new LdapUserStore.Options(
                    List.of("ldap://127.0.0.1:" + ldapServer.getListenPort()),
                    List.of(),
                    "",
                    "",
                    "o=test",
                    LdapUserStore.DEFAULT_FILTER,
                    "mail",
                    "description",
                    LdapUserStore.DEFAULT_ID_ATTRIBUTES)));
            await().until(new LdapAccounts(registry, List.of(), _ -> true)::isScanComplete);
        }

        Cluster(UserStore store) {
            directory = new StoredDirectory(store, DOMAINS, registry, new Metrics());
            inventory = new MailboxInventory(this, this, runtime.getBodyReader(), registry, directory);
            target = new RestoreTarget(inventory, null, directory);
        }

        String resolveMailbox(String address) {
            return directory.findMailbox(address).join().orElseThrow();
        }

        long countMessages(String address) {
            registry.readChanges();
            return registry.countMessages(resolveMailbox(address));
        }

        void deliverMessage(String mailbox) {
            keys.add(mailbox);
            runtime.submitRequest(
                    List.of(mailbox), Delivery.newBuilder().setBodySizeBytes(1).build(), new byte[1]);
        }

        @Override
        public <T> T sendName(String path, String name, Class<T> responseType) {
            return responseType.cast(
                    switch (path) {
                        case "/mailboxes/resolve" ->
                            directory.findMailbox(name).join().orElse("");
                        case "/mailboxes/id-owner" ->
                            directory.findIdOwner(name).join().orElse("");
                        case "/restore/start" -> target.startRestore(name);
                        case "/restore/id" -> target.assignRestoreId(name);
                        case "/restore/user" -> target.checkUser(name);
                        case "/restore/owner" -> target.bindMailbox(name);
                        case "/restore/registry-end" -> {
                            target.completeRegistry(name);
                            yield true;
                        }
                        default -> throw new IllegalArgumentException("unknown path=" + path);
                    });
        }

        @Override
        public byte[] sendBytes(String path, byte[] request) {
            try {
                return handleRequest(path, request).toByteArray();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        private MessageLite handleRequest(String path, byte[] request) throws IOException {
            return switch (path) {
                case "/mailboxes/page" -> readPage(KeyCursor.parseFrom(request));
                case "/mailboxes/summary" ->
                    inventory.summarizeMailbox(MailboxImage.parseFrom(request).getMailbox());
                case "/mailboxes/messages" -> inventory.listMessages(MessagePageRequest.parseFrom(request));
                case "/mailboxes/bodies" -> inventory.readBodies(BodyRanges.parseFrom(request));
                case "/restore/registers" -> target.restoreRegisters(RegisterImages.parseFrom(request));
                case "/restore/unbind" -> {
                    target.unbindEntries(RegisterImages.parseFrom(request));
                    yield RegisterImages.getDefaultInstance();
                }
                case "/restore/subscriptions" -> RestoreProgress.getDefaultInstance();
                case "/restore/batch" ->
                    restoreFolder(RestoreBatch.parseDelimitedFrom(new ByteArrayInputStream(request)));
                default -> throw new IllegalArgumentException("unknown path=" + path);
            };
        }

        private KeyPage readPage(KeyCursor cursor) {
            KeyPage page = inventory.readPage(cursor);
            return page.toBuilder()
                    .clearRegisters()
                    .addAllRegisters(page.getRegistersList().stream()
                            .filter(image ->
                                    !omitsAccountRegisters || image.getName().isEmpty())
                            .toList())
                    .build();
        }

        private RestoreProgress restoreFolder(RestoreBatch batch) {
            snapshotIds.add(batch.getSnapshotId());
            batch.getFolder().getMessagesList().forEach(_ -> deliverMessage(batch.getMailbox()));
            return RestoreProgress.newBuilder()
                    .setLastRestoredUid(batch.getLastUsedUid())
                    .build();
        }

        @Override
        public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
            keys.add(key);
            return runtime.getKeyedClient().executeCommand(key, command);
        }

        @Override
        public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
            return runtime.getKeyedClient().runQuery(key, query);
        }

        @Override
        public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
            return runtime.getKeyedClient().awaitChange(key, query, knownResult);
        }

        @Override
        public int getPartitionCount() {
            return 1;
        }

        @Override
        public CompletableFuture<List<String>> listKeys(
                int partitionId, int partitionCount, @Nullable String previousKey) {
            return CompletableFuture.completedFuture(
                    List.copyOf(previousKey == null ? keys : keys.tailSet(previousKey, false)));
        }

        @Override
        public List<Integer> listAssignedPartitionIds() {
            return List.of(0);
        }
    }
}

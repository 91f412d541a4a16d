package io.stageflow.mail.mailbox.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CatalogStoreTest {
    private final CountingMailbox mailbox = new CountingMailbox();
    private final MailboxClient client = new MailboxClient(mailbox, "user");

    @Test
    void operationsOnAFullCatalogAccessOnlyTheirOwnNames() {
        String prefix = "x".repeat(490);
        for (int index = 2; index < Folders.MAX_FOLDER_COUNT; index++) {
            createFolder(prefix + index);
        }
        mailbox.accessedBytes = 0;

        assertThatThrownBy(() -> createFolder("A")).hasMessageContaining("LIMIT_EXCEEDED");
        assertThatThrownBy(() -> renameFolder(prefix + 2, prefix + 3)).hasMessageContaining("FOLDER_EXISTS");
        client.deleteFolder(prefix + 3);
        renameFolder(prefix + 2, prefix + 3);
        createFolder("A");
        client.executeCommand(MailboxCommand.newBuilder().setSubscribe("A"));

        assertThat(client.findFolder(prefix + 2)).isEmpty();
        assertThat(client.findFolder(prefix + 3).orElseThrow().getFolderId()).isEqualTo(3);
        assertThat(mailbox.accessedBytes).isLessThan(10_000);
        assertThat(Folders.listFolders(client.readCatalog())).hasSize(Folders.MAX_FOLDER_COUNT);
    }

    @Test
    void keepsTheNamesAndUidValiditiesOfVersion1() {
        mailbox.stageVersion = 1;
        List.of("A", "A/Child", "B", "Kept").forEach(this::createFolder);
        client.deleteFolder("B");
        client.executeCommand(MailboxCommand.newBuilder().setSubscribe("A"));
        client.executeCommand(MailboxCommand.newBuilder().setUnsubscribe("Junk"));
        deliverMessage(1_800_000_000);
        mailbox.stageVersion = 2;

        for (String newName : List.of("First", "Second")) {
            assertThat(Stream.of("INBOX", "Junk", "A", "A/Child", "Kept").map(this::readUidValidity))
                    .containsExactly(1L, 2L, 3L, 4L, 6L);
            assertThat(Folders.listSubscriptions(client.readCatalog())).containsExactly("INBOX", "A");
            createFolder(newName);
        }
        renameFolder("A", "B");
        renameFolder("Kept", "C");
        assertThat(readUidValidity("B")).isGreaterThan(5);
        assertThat(readUidValidity("C")).isEqualTo(6);
        assertThat(client.readCatalog().getFoldersList())
                .extracting(FolderEntry::getName)
                .containsExactly("B", "B/Child", "C", "First", "Second");
    }

    @Test
    void pendingDeliveryOfVersion1KeepsTheUidValidities() {
        mailbox.stageVersion = 1;
        deliverMessage(1_800_000_000);
        mailbox.stageVersion = 2;
        deliverMessage(1_800_000_001);
        createFolder("A");
        assertThat(Stream.of("INBOX", "Junk").map(this::readUidValidity)).containsExactly(1L, 2L);
    }

    @Test
    void firstDeliveryAssignsItsTimeWithoutARead() {
        deliverMessage(1_800_000_000);
        assertThat(mailbox.readCount).isZero();
        assertThat(mailbox.entries).hasSize(1);
        deliverMessage(1_800_000_009);
        assertThat(readUidValidity("INBOX")).isEqualTo(1_800_000_000);
        createFolder("A");
        assertThat(readUidValidity("INBOX")).isEqualTo(1_800_000_000);
    }

    private void deliverMessage(long epochSeconds) {
        new MailboxStage()
                .applyItem(
                        mailbox,
                        Delivery.newBuilder()
                                .setReceivedEpochMillis(1000 * epochSeconds)
                                .build(),
                        new BodyReference(new byte[1]));
    }

    private void createFolder(String name) {
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder(name));
    }

    private void renameFolder(String name, String newName) {
        client.executeCommand(MailboxCommand.newBuilder()
                .setRenameFolder(
                        MailboxCommand.Rename.newBuilder().setName(name).setNewName(newName)));
    }

    private long readUidValidity(String name) {
        return client.readState(client.findFolderId(name, MailboxReply.Status.NO_SUCH_FOLDER))
                .getUidValidity();
    }

    /** Runs the stage on one mailbox, and counts its accesses. */
    private static final class CountingMailbox implements KeyedState, KeyedClient {
        final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        int stageVersion = 2;
        long accessedBytes;
        long readCount;
        private long outputCount;

        @Override
        public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
            return CompletableFuture.completedFuture(new MailboxStage().applyCommand(this, command));
        }

        @Override
        public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
            return CompletableFuture.completedFuture(new MailboxStage().runQuery(this, query));
        }

        @Override
        public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int getStageVersion() {
            return stageVersion;
        }

        @Override
        public String getKey() {
            return "user";
        }

        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            byte[] value = entries.get(entryKey);
            readCount++;
            accessedBytes += value == null ? 0 : value.length;
            return value;
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            readCount++;
            for (Map.Entry<byte[], byte[]> entry :
                    entries.subMap(startKey, endKey).entrySet()) {
                accessedBytes += entry.getKey().length + entry.getValue().length;
                if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }

        @Override
        public void put(byte[] entryKey, byte[] value) {
            accessedBytes += entryKey.length + value.length;
            entries.put(entryKey, value);
        }

        @Override
        public void delete(byte[] entryKey) {
            entries.remove(entryKey);
        }

        @Override
        public long emitOutput(byte[] value, BodyReference body) {
            return ++outputCount;
        }

        @Override
        public void releaseBody(BodyReference body) {}
    }
}

package io.stageflow.mail.mailbox.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The kinds of entries of a mailbox. */
enum MailboxLayout {
    /** The header of the FolderCatalog: see {@link CatalogStore}. */
    CATALOG('N'),
    /** A folder id (4 bytes), by name. */
    FOLDER_NAME('D'),
    /** An empty value for each name whose subscription is toggled. */
    SUBSCRIPTION('U'),
    /** The greatest UIDVALIDITY (8 bytes) of the folders that have left a name, by a hash of the name. */
    RETIRED_UID_VALIDITY('V'),
    /** The ImportProgress of a deleted folder, by its source name. */
    DELETED_IMPORT('I'),
    /** A FolderChange whose expunged UIDs are {@link AbsentSourceUids}, by block number. */
    ABSENT_SOURCE_UIDS('A'),
    /** A file id (8 bytes) of {@link ImportedFileTable}, by origin id and source UID (8 bytes each). */
    IMPORTED_FILE('J'),
    /** Number 0 is the TransferState. Number 1 has its source UIDs, as those of a MailboxCommand.Transfer. */
    TRANSFER('T'),
    /** A FolderState. INBOX and Junk have none until they are used. */
    FOLDER('F'),
    /** A StoredMessage that has no {@link #DELIVERY} entry, by UID. */
    MESSAGE('M'),
    /**
     * A delivered StoredMessage, by output sequence: see {@link Deliveries}. Those of INBOX follow {@link #PENDING}.
     */
    DELIVERY('Q'),
    /** A DeliveryBlock other than the folder's last, by its first UID. */
    DELIVERY_BLOCK('L'),
    /** A PendingDelivery, by output sequence. Number 0 holds the last sequence that is no longer pending (8 bytes). */
    PENDING('P'),
    /** A bitmap of the {@link FlagIndex}. */
    FLAG_BITMAP('B'),
    /** A FolderChange with all expunged UIDs of a block, by block number. */
    EXPUNGED('X'),
    /** A recent FolderChange, by change number. */
    CHANGE('C'),
    /** A ModSequenceBlock other than the folder's last, by its first UID. */
    MOD_SEQUENCE_BLOCK('O'),
    /** The first UID (8 bytes) of each {@link #MOD_SEQUENCE_BLOCK}, by its greatest mod-sequence. */
    MOD_SEQUENCE_INDEX('H'),
    /** A SequenceBlock, by its last UID. It lets a search map index hits to UIDs without reading every message. */
    SEQUENCES('S'),
    /** A SequenceBlock with message sizes in place of sequences. */
    SIZES('Z'),
    /** Number 0 is the FilterState, 1 the ScriptSet and 2 the VacationHistory. */
    FILTER('G'),
    /** An OutboundMessage, by the time at which it is due in place of a folder id, and by its number. */
    OUTBOUND('Y'),
    /** The number of additional copies of a message (4 bytes), by output sequence. */
    COPIES('R');

    private final byte kind;

    MailboxLayout(char kind) {
        this.kind = (byte) kind;
    }

    byte[] createKey(int folderId, long number) {
        return ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
                .put(kind)
                .putInt(folderId)
                .putLong(number)
                .array();
    }

    /** Visits the entries of a folder whose numbers are in {@code [start, end)}. */
    void scanEntries(KeyValueReader state, int folderId, long start, long end, KeyValueReader.EntryVisitor visitor) {
        state.scan(createKey(folderId, start), createKey(folderId, end), visitor);
    }

    byte[] createNameKey(String name) {
        return ((char) kind + name).getBytes(UTF_8);
    }

    /** Visits the entries whose names are in {@code [start, end)}. */
    void scanNames(KeyValueReader state, String start, String end, BiConsumer<String, byte[]> visitor) {
        if (end.equals(start + '\0')) {
            // A lookup costs a fraction of a scan.
            Optional.ofNullable(state.get(createNameKey(start))).ifPresent(value -> visitor.accept(start, value));
            return;
        }
        state.scan(createNameKey(start), createNameKey(end), (entryKey, value) -> {
            visitor.accept(new String(entryKey, 1, entryKey.length - 1, UTF_8), value);
            return true;
        });
    }

    boolean hasKey(byte[] entryKey) {
        return entryKey[0] == kind;
    }

    static long getNumber(byte[] entryKey) {
        return ByteBuffer.wrap(entryKey).getLong(1 + Integer.BYTES);
    }
}

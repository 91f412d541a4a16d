package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.KeyValueReader;
import java.nio.ByteBuffer;

/** The kinds of entries of a mailbox. */
enum MailboxLayout {
    /** The FolderCatalog. */
    CATALOG('N'),
    /** A FolderState. INBOX and Junk have none until they are used. */
    FOLDER('F'),
    /** A StoredMessage, by UID. */
    MESSAGE('M'),
    /** A PendingDelivery, by output sequence. Number 0 holds the last sequence that is no longer pending (8 bytes). */
    PENDING('P'),
    /** A bitmap of the {@link FlagIndex}. */
    FLAG_BITMAP('B'),
    /** A FolderChange with all expunged UIDs of a block, by block number. */
    EXPUNGED('X'),
    /** A recent FolderChange, by change number. */
    CHANGE('C'),
    /** A SequenceBlock, by its last UID. It lets a search map index hits to UIDs without reading every message. */
    SEQUENCES('S'),
    /** A SequenceBlock with message sizes in place of sequences. */
    SIZES('Z'),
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

    static long getNumber(byte[] entryKey) {
        return ByteBuffer.wrap(entryKey).getLong(1 + Integer.BYTES);
    }
}

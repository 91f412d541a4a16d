package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.proto.ImportedFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The file that each source UID of a Maildir's folder named at its import. An entry outlasts the message and its
 * folder, so an import can tell a message that a client has removed from one that it has never seen.
 */
final class ImportedFileTable {
    private static final int PAGE_SIZE = 2048;
    private static final byte[] PREFIX = MailboxLayout.IMPORTED_FILE.createNameKey("");

    private ImportedFileTable() {}

    /** Returns whether the entry had another value. A {@code fileId} of 0 deletes it. */
    static boolean setFile(KeyedState state, long originId, long sourceUid, long fileId) {
        byte[] entryKey = createKey(originId, sourceUid);
        byte[] value = fileId == 0
                ? null
                : ByteBuffer.allocate(Long.BYTES).putLong(fileId).array();
        if (Arrays.equals(state.get(entryKey), value)) {
            return false;
        }
        if (value == null) {
            state.delete(entryKey);
        } else {
            state.put(entryKey, value);
        }
        return true;
    }

    static void setFiles(KeyedState state, ImportedFiles files) {
        CommandConditions.requireVersion4(state);
        for (int index = 0; index < files.getSourceUidsCount(); index++) {
            setFile(state, files.getOriginId(), files.getSourceUids(index), files.getFileIds(index));
        }
    }

    static ImportedFiles readPage(KeyedView state, ImportedFiles start) {
        CommandConditions.requireVersion4(state);
        ImportedFiles.Builder page = ImportedFiles.newBuilder();
        state.scan(
                createKey(start.getOriginId(), start.getSourceUids(0)),
                createKey(start.getOriginId(), Long.MAX_VALUE),
                (entryKey, value) -> {
                    page.addSourceUids(ByteBuffer.wrap(entryKey).getLong(PREFIX.length + Long.BYTES))
                            .addFileIds(ByteBuffer.wrap(value).getLong());
                    return page.getSourceUidsCount() < PAGE_SIZE;
                });
        return page.build();
    }

    /** Returns whether entries may remain. */
    static boolean deletePage(KeyedState state) {
        CommandConditions.requireVersion4(state);
        List<byte[]> entryKeys = new ArrayList<>();
        state.scan(createKey(0, 0), createKey(-1, -1), (entryKey, _) -> {
            entryKeys.add(entryKey);
            return entryKeys.size() < PAGE_SIZE;
        });
        entryKeys.forEach(state::delete);
        return entryKeys.size() == PAGE_SIZE;
    }

    private static byte[] createKey(long originId, long sourceUid) {
        return ByteBuffer.allocate(PREFIX.length + 2 * Long.BYTES)
                .put(PREFIX)
                .putLong(originId)
                .putLong(sourceUid)
                .array();
    }
}

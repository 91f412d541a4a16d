package io.stageflow.mail.maildir;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The mailbox that one call of an import reads. Methods block and are not thread-safe. One that cannot return a
 * complete result throws, because the importer takes an absent message for an expunged one.
 */
public interface ImportSource {
    /**
     * A folder, which is equal in all calls of a run.
     *
     * @param name the name in the target mailbox
     * @param location identifies the folder in an error message
     */
    record Folder(String name, String location) {}

    /**
     * A folder's assignment of UIDs.
     *
     * @param guid outlasts a rename, or is empty
     * @param lastUid the highest UID that was ever assigned
     * @param hasAssignedUids false if the import numbers the messages itself, so that no client knows the UIDVALIDITY
     */
    record Identity(long uidValidity, String guid, long lastUid, boolean hasAssignedUids) {
        boolean isBlank() {
            return !hasAssignedUids && lastUid == 0;
        }
    }

    /** The messages of a folder up to the last UID of its identity. */
    interface Listing {
        Identity getIdentity();

        boolean hasMessages();

        /** Visits the unexpunged messages above {@code previousUid} in order. Returns false if the visitor did. */
        boolean visitMessages(long previousUid, MessageVisitor visitor) throws IOException, InterruptedException;

        /** Visits the messages of {@code uids} in order. Returns false if the visitor did. */
        boolean visitSelectedMessages(SequenceSet uids, MessageVisitor visitor)
                throws IOException, InterruptedException;

        /** Fails if a complete pass has left out a message that has no UID. */
        default void requireAllListed() throws IOException {}
    }

    /** Valid until its visitor returns. */
    interface Message {
        /** Differs from that of another message with the same UID, and is not 0. */
        long computeId();

        FlagSet parseFlags();

        /** Returns the date, and a size that may be an estimate. */
        StoredMessage readMetadata() throws IOException;

        /** Returns the size of the content. */
        long readContent(ChunkConsumer consumer) throws IOException;

        /** Returns what {@link #readContent} would. */
        long readSizeBytes() throws IOException;

        /** Returns a text by which an operator finds the message. */
        String formatLocation();
    }

    interface MessageVisitor {
        /** {@code message} is null if its file is missing without an expunge. Returns false to end the pass. */
        boolean visitMessage(long uid, @Nullable Message message) throws IOException, InterruptedException;
    }

    /** The source has refused a request, and its message says why. */
    final class RejectedException extends IOException {
        private static final long serialVersionUID = 1;

        public RejectedException(String message) {
            super(message);
        }
    }

    interface ChunkConsumer {
        void acceptChunk(ByteBuffer chunk) throws IOException;
    }

    /** Passes a description of the mail that no returned folder covers to {@code onError}. */
    List<Folder> listFolders(Consumer<String> onWarning, Consumer<String> onError) throws IOException;

    Identity readIdentity(Folder folder) throws IOException;

    Listing openListing(Folder folder) throws IOException;

    List<String> readSubscriptions() throws IOException;

    /** Returns the listed folders that have a special use, by attribute. */
    default Map<String, Folder> getSpecialUses() {
        return Map.of();
    }

    /** Whether the listed {@code folder} shows the messages of other folders. */
    default boolean isVirtual(Folder folder) {
        return false;
    }

    /** Returns the explanation and the remedy for a folder whose target has imported from another folder. */
    String describeOtherSource();

    /** Returns the mailbox of which the source is an export, or an empty string. */
    default String readExportedMailbox() throws IOException {
        return "";
    }

    /**
     * Whether a folder is imported anew although it may be an imported one with another name or UIDVALIDITY, unless the
     * content of one of its messages proves that.
     */
    boolean permitsAmbiguousFolders();

    default void importScripts(
            FilterClient client, boolean canSend, Consumer<String> onWarning, Consumer<String> onError)
            throws IOException {}
}

package io.stageflow.mail.maildir;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.FolderMessages;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Finds the message of a file that the mailbox has no record of, as after an upgrade or a restore. Only a message that
 * is the file's own, or that no import will expunge, counts. Not thread-safe.
 */
final class MessageMatcher {
    private record Candidate(int folderId, long uid, long sizeBytes, long receivedEpochSeconds) {}

    private record SourceUid(int folderId, long sourceUid) {}

    private final MailboxClient client;
    private final BodyReader bodyReader;
    private final Map<SourceUid, Candidate> importedMessages = new HashMap<>();
    /** The messages without a source UID. They include the imported ones that a client has flagged or moved. */
    private final Map<Long, List<Candidate>> otherMessagesBySize = new HashMap<>();

    /** For the folders that {@link #hasCopy} has searched. */
    private final Map<Integer, Map<Long, List<Candidate>>> messagesByFolderAndSize = new HashMap<>();

    private final Map<Candidate, byte[]> digests = new HashMap<>();

    /** Reads the record of every message in the mailbox. */
    MessageMatcher(MailboxClient client, BodyReader bodyReader) {
        this.client = client;
        this.bodyReader = bodyReader;
        FolderMessages.streamMailbox(client).forEach(entry -> addCandidate(entry.folderId(), entry.message()));
    }

    private void addCandidate(int folderId, StoredMessage message) {
        var candidate =
                new Candidate(folderId, message.getUid(), message.getSizeBytes(), message.getReceivedEpochSeconds());
        if (message.getSourceUid() == 0) {
            otherMessagesBySize
                    .computeIfAbsent(message.getSizeBytes(), _ -> new ArrayList<>())
                    .add(candidate);
        } else {
            importedMessages.put(new SourceUid(folderId, message.getSourceUid()), candidate);
        }
    }

    /**
     * Whether the mailbox has the content of {@code file}, whose source is imported into {@code folderId}. The same
     * source UID, size and date suffice, unless the record names another file.
     */
    boolean hasMessage(int folderId, long sourceUid, ImportSource.Message file, boolean isOtherFileRecorded)
            throws IOException {
        long sizeBytes = file.readSizeBytes();
        List<Candidate> candidates = new ArrayList<>();
        Candidate own = importedMessages.get(new SourceUid(folderId, sourceUid));
        if (own != null && own.sizeBytes() == sizeBytes) {
            if (!isOtherFileRecorded
                    && own.receivedEpochSeconds() == file.readMetadata().getReceivedEpochSeconds()) {
                return true;
            }
            candidates.add(own);
        }
        candidates.addAll(otherMessagesBySize.getOrDefault(sizeBytes, List.of()));
        return hasContent(candidates, file);
    }

    /** Whether any message of {@code folderId} has the content of {@code file}. */
    boolean hasCopy(int folderId, ImportSource.Message file) throws IOException {
        Map<Long, List<Candidate>> messagesBySize = messagesByFolderAndSize.computeIfAbsent(
                folderId,
                _ -> Stream.concat(
                                importedMessages.values().stream(),
                                otherMessagesBySize.values().stream().flatMap(List::stream))
                        .filter(candidate -> candidate.folderId() == folderId)
                        .collect(Collectors.groupingBy(Candidate::sizeBytes)));
        return !messagesBySize.isEmpty()
                && hasContent(messagesBySize.getOrDefault(file.readSizeBytes(), List.of()), file);
    }

    private boolean hasContent(List<Candidate> candidates, ImportSource.Message file) throws IOException {
        if (candidates.isEmpty()) {
            return false;
        }
        MessageDigest digest = DigestUtils.getSha256Digest();
        file.readContent(digest::update);
        byte[] fileDigest = digest.digest();
        for (Candidate candidate : candidates) {
            if (!digests.containsKey(candidate)) {
                digests.put(candidate, computeDigest(candidate));
            }
            if (Arrays.equals(digests.get(candidate), fileDigest)) {
                return true;
            }
        }
        return false;
    }

    /** The result is empty if the message is expunged or has no readable copy. */
    private byte[] computeDigest(Candidate candidate) throws IOException {
        List<StoredMessage> messages = client.readMessages(candidate.folderId(), List.of(candidate.uid()))
                .getMessagesList();
        if (messages.isEmpty()) {
            return new byte[0];
        }
        StoredMessage message = messages.getFirst();
        try (InputStream content = MessageFiles.openContent(
                message,
                bodyReader
                        .openBody(StoredMessages.getBodyReference(message), Priority.DEFERRED)
                        .join())) {
            return DigestUtils.sha256(content);
        } catch (CompletionException | UnavailableException failure) {
            if (!BodyUnreadableException.isUnreadableOrLost(failure)) {
                throw failure;
            }
            return new byte[0];
        }
    }
}

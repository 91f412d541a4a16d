package io.stageflow.mail.backup;

import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessageImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What earlier runs of a restore have left in a mailbox, whose folders are those of {@code summary}. */
record RestoredFolders(StoredMailClient client, MailboxImage summary) {
    boolean hasFolderOfSnapshot(String snapshotId) {
        return summary.getFoldersList().stream()
                .map(FolderImage::getSummary)
                .anyMatch(folder -> folder.getRestoredSourceName().startsWith(snapshotId + "/")
                        || folder.getImportProgress().getSourceId().equals(snapshotId));
    }

    /** Returns the folder that an earlier run began, whatever its name is now, or else the one of {@code name}. */
    Optional<FolderSummary> findFolder(String sourceName, String name) {
        List<FolderSummary> folders =
                summary.getFoldersList().stream().map(FolderImage::getSummary).toList();
        return folders.stream()
                .filter(folder -> folder.getRestoredSourceName().equals(sourceName)
                        || folder.getImportProgress().getSourceName().equals(sourceName))
                .findFirst()
                .or(() -> folders.stream()
                        .filter(folder -> folder.getName().equals(name))
                        .findFirst());
    }

    /**
     * Returns how many of {@code expectedMessages} that folder lacks now. Their UIDs can differ from the snapshot's.
     */
    long countMissingMessages(String sourceName, String name, List<MessageImage> expectedMessages) {
        if (countMissingMessages(findFolder(sourceName, name), expectedMessages) == 0) {
            return 0;
        }
        // The last batch of an interrupted run may have been applied after the summary.
        RestoredFolders current = new RestoredFolders(client, client.summarizeMailbox(summary.getMailbox()));
        return current.countMissingMessages(current.findFolder(sourceName, name), expectedMessages);
    }

    private long countMissingMessages(Optional<FolderSummary> folder, List<MessageImage> expectedMessages) {
        Map<List<Long>, Integer> counts = new HashMap<>();
        expectedMessages.forEach(message -> counts.merge(describeMessage(message), 1, Integer::sum));
        for (MessageImage message : client.listFolder(
                        summary.getMailbox(), folder.orElse(FolderSummary.getDefaultInstance()))
                .getMessagesList()) {
            counts.computeIfPresent(describeMessage(message), (_, count) -> Math.max(0, count - 1));
        }
        return counts.values().stream().mapToLong(Integer::longValue).sum();
    }

    private static List<Long> describeMessage(MessageImage message) {
        return List.of(message.getReceivedEpochSeconds(), message.getContent().getSizeBytes());
    }
}

package io.stageflow.mail.learn;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.MailboxChange;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides what a change says about its messages. Scoring, rescans and scripts record deliveries, so they teach nothing.
 *
 * @param ignoredNames a move from Junk teaches nothing if any level of its target has one of these names
 */
public record LearningRules(List<String> ignoredNames) {
    public static final List<String> DEFAULT_IGNORED_NAMES =
            List.of("Trash", "Deleted Items", "Deleted Messages", "Spam", "Junk E-mail", "Junk Email");

    enum Label {
        SPAM,
        HAM,
        NONE
    }

    /** A copy counts too, because clients without MOVE copy and expunge. */
    Label selectLabel(MailboxChange change, Supplier<FolderCatalog> readCatalog) {
        if (!change.hasSource()
                || change.getIsFromImport()
                || isJunk(change.getSource()) == isJunk(change.getMessages())) {
            return Label.NONE;
        }
        if (isJunk(change.getMessages())) {
            return Label.SPAM;
        }
        return Stream.of(change.getMessages().getFolderName().split("/")).anyMatch(this::isIgnored)
                        || isAssignedTrash(
                                readCatalog.get(), change.getMessages().getFolderId())
                ? Label.NONE
                : Label.HAM;
    }

    private static boolean isAssignedTrash(FolderCatalog catalog, int folderId) {
        return catalog.getSpecialUsesList().stream()
                .anyMatch(use ->
                        use.getFolderId() == folderId && use.getAttribute().equals("\\Trash"));
    }

    private boolean isIgnored(String level) {
        return level.equalsIgnoreCase(Folders.JUNK.getName())
                || ignoredNames.stream().map(Folders::encodeName).anyMatch(level::equalsIgnoreCase);
    }

    private static boolean isJunk(MailboxChange.Messages messages) {
        return messages.getFolderId() == Folders.JUNK.getFolderId();
    }
}

package io.stageflow.mail.maildir;

import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.maildir.ImportOptions.UnknownFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Refuses an import whose result depends on what only the operator knows, unless an option says that. */
record ImportApproval(MailboxClient client, ImportOptions options, ImportRun run) {
    private static final String CONFLICT_REMEDY = """
            The source was restored or is an older copy, its folders have swapped names, or clients expunged these messages before this cluster's upgrade or restore. Use a current source, or pass one of:
              --unknown-files import: adds them, even if a client has expunged them or another folder keeps a copy
              --unknown-files skip: never adds them, and keeps every message that the source lacks now""";

    private static final String MISSING_FOLDER_REMEDY = """
            The source has deleted, renamed or recreated such a folder, or does not list it. Give it the source's new name here, make it visible there, or pass one of:
              --missing-folders keep: keeps its messages here, even if they are imported into another folder too
              --missing-folders expunge: expunges its imported messages here, after the other folders are imported""";

    private static final String VIRTUAL_FOLDER_REMEDY = """
            Pass one of:
              --virtual-folders copy: stores its messages a second time
              --virtual-folders skip: omits it, including the messages that are in no other folder, such as Gmail's archived ones""";

    /** Follows the comparison of all folders, and precedes every visible change of the mailbox. */
    void approveRun(Consumer<String> onWarning) throws IOException {
        List<String> conflicts = run.comparisons.values().stream()
                .flatMap(comparison -> comparison.listConflicts().stream())
                .toList();
        List<String> causes = new ArrayList<>();
        if (!run.undecidedNames.isEmpty()) {
            causes.add(
                    "%d folders, such as folder=%s, have no earlier import in this mailbox. Pass --uid-validity keep if the source has every message that clients have seen there. Pass --uid-validity new if it is a backup, or if a cluster has served it before a rebuild, a restore or a double loss."
                            .formatted(
                                    run.undecidedNames.size(),
                                    run.undecidedNames.iterator().next()));
        }
        if (!run.virtualNames.isEmpty() && options.virtualFolders() == ImportOptions.VirtualFolders.REFUSE) {
            run.virtualNames.forEach(
                    name -> causes.add("folder=%s shows the messages of other folders.".formatted(name)));
            causes.add(VIRTUAL_FOLDER_REMEDY);
        }
        if (!run.missingImports.isEmpty() && options.missingFolders() == ImportOptions.MissingFolders.REFUSE) {
            run.missingImports.forEach(
                    missing -> causes.add("folder=%s%s is from an earlier import, and not in the source now."
                            .formatted(
                                    missing.name(), missing.isDeleted() ? ", which a client has deleted here," : "")));
            causes.add(MISSING_FOLDER_REMEDY);
        }
        if (!conflicts.isEmpty()) {
            boolean isSupported = new ImportedFileClient(client, 0).isSupported();
            if (!isSupported || options.unknownFiles() == UnknownFiles.REFUSE) {
                causes.addAll(conflicts);
                causes.add(isSupported ? CONFLICT_REMEDY : "Import again once all nodes are upgraded.");
            }
        }
        if (!causes.isEmpty()) {
            causes.addAll(0, run.errors);
            throw new IOException("The import is refused, and has changed no message.\n" + String.join("\n", causes));
        }
        if (!conflicts.isEmpty()) {
            conflicts.forEach(onWarning);
            resolveConflicts(onWarning);
        }
        run.isApproved = true;
    }

    /** The messages are detached first, because the next run after an interruption may find no conflict. */
    private void resolveConflicts(Consumer<String> onWarning) {
        boolean skipsFiles = options.unknownFiles() == UnknownFiles.SKIP;
        boolean isRolledBack = run.comparisons.values().stream().anyMatch(SourceComparison::provesRollback);
        run.comparisons.forEach((folder, comparison) -> {
            long messageCount = comparison.detachMessages(/* includesUnlisted= */ skipsFiles, isRolledBack);
            if (messageCount > 0) {
                onWarning.accept("folder=%s keeps %d messages that the source lacks. No import will expunge them."
                        .formatted(folder.name(), messageCount));
            }
        });
        if (skipsFiles) {
            run.comparisons.values().forEach(SourceComparison::skipUnknownFiles);
        }
    }
}

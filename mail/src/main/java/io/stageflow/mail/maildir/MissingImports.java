package io.stageflow.mail.maildir;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.ImportProgress;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The earlier imports that no folder of the source continues. A deleted folder, one with a new name and UIDVALIDITY,
 * and one that a listing omits all look like that, so the operator decides. The mailbox records each decision until the
 * folder returns.
 */
final class MissingImports {
    /** {@code folderId} is 0 if a client has deleted the folder. */
    record MissingImport(int folderId, String name, ImportProgress progress) {
        boolean isDeleted() {
            return folderId == 0;
        }

        private long computeKey() {
            String identity = "%d/%s/%d/%s"
                    .formatted(
                            folderId,
                            progress.getSourceId(),
                            progress.getSourceUidValidity(),
                            progress.getSourceName());
            return (MessageFiles.hashText(identity) >>> 2) | 1;
        }
    }

    /** The decisions are stored like the files of a folder. The text of a folder's origin contains a slash. */
    private static final long ORIGIN_ID = MessageFiles.hashText("missing folders");

    private final ImportedFileClient records;
    private final Long2LongMap decidedKeys;

    MissingImports(MailboxClient client) {
        this.records = new ImportedFileClient(client, ORIGIN_ID);
        this.decidedKeys = records.readFileIds();
    }

    boolean isDecided(MissingImport missing) {
        return decidedKeys.containsKey(missing.computeKey());
    }

    /** Deletes the decisions about the folders that have returned, and so are not among {@code imports}. */
    void deleteObsoleteDecisions(List<MissingImport> imports) {
        Set<Long> missingKeys = imports.stream().map(MissingImport::computeKey).collect(Collectors.toSet());
        SequenceSet keys = new SequenceSet();
        decidedKeys
                .keySet()
                .longStream()
                .filter(key -> !missingKeys.contains(key))
                .forEach(keys::add);
        records.setFileIds(keys, _ -> 0);
    }

    /** Records nothing before stage version 4, so that each run needs the decision until then. */
    void recordDecision(MissingImport missing) {
        if (records.isSupported()) {
            SequenceSet keys = new SequenceSet();
            keys.add(missing.computeKey());
            records.setFileIds(keys, _ -> 1);
        }
    }
}

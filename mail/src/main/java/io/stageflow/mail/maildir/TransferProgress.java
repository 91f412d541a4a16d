package io.stageflow.mail.maildir;

import java.util.List;

/** The outcome of one call of an import or export. Unless it is complete, the caller repeats the call. */
public record TransferProgress(long messageCount, boolean isComplete, List<String> warnings) {
    public TransferProgress(long messageCount, boolean isComplete) {
        this(messageCount, isComplete, List.of());
    }
}

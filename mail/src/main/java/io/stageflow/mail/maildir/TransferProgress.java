package io.stageflow.mail.maildir;

import java.util.List;

/**
 * The outcome of one call of an import or export. Unless it is complete, the caller repeats the call.
 *
 * @param queueIdRanges include the ids under which {@code cluster list-lost} would report the imported messages
 */
public record TransferProgress(
        long messageCount, boolean isComplete, List<String> warnings, List<String> queueIdRanges) {}

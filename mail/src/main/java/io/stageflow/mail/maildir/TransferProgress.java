package io.stageflow.mail.maildir;

/** The outcome of one call of an import or export. Unless it is complete, the caller repeats the call. */
public record TransferProgress(long messageCount, boolean isComplete) {}

package io.stageflow.mail.directory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node does with its user file.
 *
 * @param version the digest of the entries in use, or null if the node has accepted no file yet
 * @param error why the file cannot be loaded or its changes cannot be recorded
 * @param waitingUsers the first of {@code waitingUserCount}
 */
public record UserFileStatus(
        @Nullable String version,
        long entryCount,
        @Nullable Hold hold,
        @Nullable String error,
        int waitingUserCount,
        List<WaitingUser> waitingUsers) {
    /** A valid file that the node does not use yet. */
    public record Hold(String version, String reason) {
        public String describeDecision() {
            return "%s. Correct the file, or run 'directory confirm %s'".formatted(reason, version);
        }
    }

    /** A line without an id that gets temporary errors. {@code candidateMailbox} is empty if it is unknown. */
    public record WaitingUser(String address, String candidateMailbox) {}
}

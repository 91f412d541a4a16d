package io.stageflow.mail.sieve;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a script wants for one message. {@code stores} includes the implicit keep, and is empty for a discard. */
public record Actions(
        List<Store> stores,
        List<String> redirectAddresses,
        @Nullable Vacation vacation) {
    /** {@code folderName} is null for keep. {@code flags} may be invalid in IMAP. */
    public record Store(@Nullable String folderName, List<String> flags, boolean createsFolder) {}

    /** The arguments of RFC 5230. {@code handle} is never absent; {@code subject} and {@code from} may be empty. */
    public record Vacation(
            Duration period,
            String subject,
            String from,
            List<String> addresses,
            boolean isMime,
            String handle,
            String reason) {}
}

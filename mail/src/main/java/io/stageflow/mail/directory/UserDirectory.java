package io.stageflow.mail.directory;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Maps addresses and credentials to mailboxes. A mailbox is named by its canonical lower-case address, which is its key
 * in the graph. Thread-safe and non-blocking; a future fails if the directory is unavailable.
 */
public interface UserDirectory {
    /** An account; {@code quotaBytes} is 0 if it has no quota. */
    record Account(String mailbox, long quotaBytes) {}

    /** Resolves letter case, a plus tag and aliases. Returns an empty list for an unknown address. */
    CompletableFuture<List<Account>> resolveRecipient(String address);

    /** Returns the account if {@code password} is correct for {@code userName}. */
    CompletableFuture<Optional<Account>> authenticate(String userName, String password);
}

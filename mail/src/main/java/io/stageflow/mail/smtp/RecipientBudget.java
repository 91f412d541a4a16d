package io.stageflow.mail.smtp;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Limits the memory for the recipients of a server's open transactions. Thread-safe. */
final class RecipientBudget {
    private record SharedMailboxes(Map<String, Account> mailboxes, int referenceCount) {}

    /** One for each recipient beyond those that every transaction may have. */
    final Semaphore permits;

    private final Map<Map<String, Account>, SharedMailboxes> sharedSets = new HashMap<>();
    private int freeSharedMailboxCount;

    /** {@code capacity} applies to the permits, and separately to the mailboxes of all shared sets. */
    RecipientBudget(int capacity) {
        permits = new Semaphore(capacity);
        freeSharedMailboxCount = capacity;
    }

    /**
     * Returns the accounts of one alias by their mailboxes. All transactions for that alias share the result, so its
     * cost does not depend on their number or duration.
     */
    synchronized Optional<Map<String, Account>> acquireSharedMailboxes(List<Account> accounts) {
        Map<String, Account> mailboxes = new LinkedHashMap<>();
        accounts.forEach(account -> mailboxes.put(account.mailbox(), account));
        SharedMailboxes shared = sharedSets.get(mailboxes);
        if (shared == null) {
            if (mailboxes.size() > freeSharedMailboxCount) {
                return Optional.empty();
            }
            freeSharedMailboxCount -= mailboxes.size();
            shared = new SharedMailboxes(Collections.unmodifiableMap(mailboxes), 0);
        }
        sharedSets.put(shared.mailboxes(), new SharedMailboxes(shared.mailboxes(), shared.referenceCount() + 1));
        return Optional.of(shared.mailboxes());
    }

    synchronized void releaseSharedMailboxes(Map<String, Account> mailboxes) {
        SharedMailboxes shared = Objects.requireNonNull(sharedSets.remove(mailboxes));
        if (shared.referenceCount() == 1) {
            freeSharedMailboxCount += mailboxes.size();
        } else {
            sharedSets.put(mailboxes, new SharedMailboxes(mailboxes, shared.referenceCount() - 1));
        }
    }
}

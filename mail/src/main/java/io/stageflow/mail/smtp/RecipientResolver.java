package io.stageflow.mail.smtp;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.proto.Envelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether a RCPT address can take mail now. Thread-safe. */
final class RecipientResolver {
    /** The accounts of an address, or the reply that refuses it. */
    record Resolution(List<Account> accounts, @Nullable Reply refusal) {}

    private final UserDirectory directory;
    private final GraphRuntime<Envelope> runtime;
    private final QuotaCache quotaCache = new QuotaCache(System::nanoTime);

    RecipientResolver(UserDirectory directory, GraphRuntime<Envelope> runtime) {
        this.directory = directory;
        this.runtime = runtime;
    }

    /** The future fails if the usage of a mailbox with a quota cannot be read. */
    CompletableFuture<Resolution> resolveRecipient(String address, long declaredSizeBytes) {
        return directory
                .resolveRecipient(address)
                .handle((accounts, failure) -> failure == null
                        ? new Resolution(accounts, checkAccounts(accounts))
                        : new Resolution(List.of(), Reply.DIRECTORY_UNAVAILABLE))
                .thenCompose(resolution -> checkQuotas(resolution, declaredSizeBytes));
    }

    /** An alias is refused only if all its mailboxes are full, so that one of them cannot block the others' mail. */
    private CompletableFuture<Resolution> checkQuotas(Resolution resolution, long declaredSizeBytes) {
        if (resolution.refusal() != null) {
            return CompletableFuture.completedFuture(resolution);
        }
        CompletableFuture<Boolean> hasSpace = CompletableFuture.completedFuture(false);
        for (Account account : resolution.accounts()) {
            if (account.quotaBytes() == 0 || quotaCache.reserveSpace(account, declaredSizeBytes)) {
                return CompletableFuture.completedFuture(resolution);
            }
            hasSpace = hasSpace.thenCompose(isFound -> isFound
                    ? CompletableFuture.completedFuture(true)
                    : checkSpace(account, Math.max(1, declaredSizeBytes)));
        }
        return hasSpace.thenApply(isFound -> isFound ? resolution : new Resolution(List.of(), Reply.OVER_QUOTA));
    }

    /** A stale size may admit a message, but only the current size refuses one. */
    private CompletableFuture<Boolean> checkSpace(Account account, long sizeBytes) {
        MailboxClient client = new MailboxClient(runtime.getKeyedClient(), account.mailbox());
        long maxUsageBytes = account.quotaBytes() - sizeBytes;
        return client.readStaleUsage().thenCompose(usage -> {
            quotaCache.recordUsage(account.mailbox(), usage.getSizeBytes());
            return usage.getSizeBytes() <= maxUsageBytes
                    ? CompletableFuture.completedFuture(true)
                    : client.readUsage().thenApply(current -> current.getSizeBytes() <= maxUsageBytes);
        });
    }

    private @Nullable Reply checkAccounts(List<Account> accounts) {
        for (Account account : accounts) {
            OverloadReason reason = runtime.getSource().checkKey(account.mailbox());
            if (reason != null) {
                return Reply.fromOverloadReason(reason);
            }
        }
        return accounts.isEmpty() ? Reply.UNKNOWN_RECIPIENT : null;
    }
}

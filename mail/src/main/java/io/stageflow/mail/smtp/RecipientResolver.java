package io.stageflow.mail.smtp;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.quota.QuotaChecker;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether a RCPT address can take mail now. Thread-safe. */
final class RecipientResolver {
    /** The accounts of an address, or the reply that refuses it. */
    record Resolution(List<Account> accounts, @Nullable Reply refusal) {}

    private final UserDirectory directory;
    private final GraphRuntime<Envelope> runtime;
    private final QuotaChecker quotas;

    RecipientResolver(UserDirectory directory, GraphRuntime<Envelope> runtime) {
        this.quotas = new QuotaChecker(runtime, new Random());
        this.directory = directory;
        this.runtime = runtime;
    }

    /** The future fails if the usage of a mailbox with a quota cannot be read. */
    CompletableFuture<Resolution> resolveRecipient(String address, long declaredSizeBytes, double priority) {
        return directory
                .resolveRecipient(address)
                .handle((accounts, failure) -> failure == null
                        ? new Resolution(accounts, checkAccounts(accounts, priority))
                        : new Resolution(List.of(), Reply.DIRECTORY_UNAVAILABLE))
                .thenCompose(resolution -> checkQuotas(resolution, declaredSizeBytes))
                .thenCompose(this::checkForwardKeys);
    }

    /** Fails while a partition has a stage version that would store the mail of an external address in a mailbox. */
    private CompletableFuture<Resolution> checkForwardKeys(Resolution resolution) {
        CompletableFuture<Resolution> result = CompletableFuture.completedFuture(resolution);
        for (Account account : resolution.accounts()) {
            if (Filters.isForwardKey(account.mailbox())) {
                result = result.thenCombine(
                        FilterClient.checkStageVersion(runtime.getKeyedClient(), account.mailbox()), (same, _) -> same);
            }
        }
        return result;
    }

    /** Returns the current accounts of an accepted recipient. The future fails if it has none. */
    CompletableFuture<List<Account>> expandAlias(String address) {
        return directory.resolveRecipient(address).thenApply(accounts -> {
            if (accounts.isEmpty()) {
                throw new UnavailableException("address=" + address + " no longer exists");
            }
            return accounts;
        });
    }

    void recordMessage(Collection<Account> accounts, long sizeBytes) {
        accounts.forEach(account -> quotas.recordMessage(account, sizeBytes));
    }

    private CompletableFuture<Resolution> checkQuotas(Resolution resolution, long declaredSizeBytes) {
        if (resolution.refusal() != null) {
            return CompletableFuture.completedFuture(resolution);
        }
        return quotas.checkRecipient(resolution.accounts(), declaredSizeBytes)
                .thenApply(hasSpace -> hasSpace ? resolution : new Resolution(List.of(), Reply.OVER_QUOTA));
    }

    private @Nullable Reply checkAccounts(List<Account> accounts, double priority) {
        for (Account account : accounts) {
            OverloadReason reason = runtime.getSource().checkKey(account.mailbox(), priority);
            if (reason != null) {
                return Reply.fromOverloadReason(reason);
            }
        }
        return accounts.isEmpty() ? Reply.UNKNOWN_RECIPIENT : null;
    }
}

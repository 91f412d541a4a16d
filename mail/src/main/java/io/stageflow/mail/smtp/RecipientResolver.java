package io.stageflow.mail.smtp;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserDirectory.Account;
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

    RecipientResolver(UserDirectory directory, GraphRuntime<Envelope> runtime) {
        this.directory = directory;
        this.runtime = runtime;
    }

    CompletableFuture<Resolution> resolveRecipient(String address) {
        return directory
                .resolveRecipient(address)
                .handle((accounts, failure) -> failure == null
                        ? new Resolution(accounts, checkAccounts(accounts))
                        : new Resolution(List.of(), Reply.DIRECTORY_UNAVAILABLE));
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

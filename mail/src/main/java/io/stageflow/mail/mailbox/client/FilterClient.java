package io.stageflow.mail.mailbox.client;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterQuery;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.StateQuery;
import java.util.concurrent.CompletableFuture;

/**
 * The scripts and the outbound mail of one mailbox. The methods block and fail like those of {@link MailboxClient}.
 * Before stage version 4, commands are {@code UNSUPPORTED}.
 */
public record FilterClient(MailboxClient client) {
    /** The folder id makes earlier releases answer {@code UNSUPPORTED}. */
    public static StateQuery.Builder createQuery(FilterQuery.Builder query) {
        return StateQuery.newBuilder().setFolderId(Folders.INBOX.getFolderId()).setFilter(query);
    }

    /**
     * Fails unless the partition of {@code key} can filter. Its stage version never falls, so a stale read suffices.
     */
    public static CompletableFuture<?> checkStageVersion(KeyedClient keyedClient, String key) {
        byte[] query =
                createQuery(FilterQuery.newBuilder().setScripts(true)).build().toByteArray();
        return keyedClient.runStaleQuery(key, query).thenAccept(reply -> {
            if (!Codec.decodeTrusted(MailboxReply::parseFrom, reply).hasFilter()) {
                throw new UnavailableException("the partition of key=" + key + " has not been upgraded");
            }
        });
    }

    public ScriptSet readScripts() {
        return client.sendQueryIfSupported(createQuery(FilterQuery.newBuilder().setScripts(true)))
                .orElse(MailboxReply.getDefaultInstance())
                .getFilter()
                .getScripts();
    }

    public FilterReply executeCommand(FilterCommand.Builder command) {
        return client.executeCommand(MailboxCommand.newBuilder().setFilter(command))
                .getFilter();
    }

    /** Erases the scripts and a part of the outbound mail, and returns whether nothing is left. */
    public boolean eraseNextPart() {
        try {
            return !executeCommand(FilterCommand.newBuilder().setErase(true)).getHasOutbound();
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.UNSUPPORTED) {
                throw rejection;
            }
            return true;
        }
    }
}

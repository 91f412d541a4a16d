package io.stageflow.mail.imap;

import io.stageflow.core.graph.KeyedClient;
import java.util.concurrent.CompletableFuture;

/**
 * A session's requests to its mailbox. Commands and queries block, so that the session can give up its memory while it
 * waits. Otherwise the sessions of an unavailable partition would exhaust it. The session's thread owns this client.
 */
record SessionKeyedClient(KeyedClient delegate, ImapConnection connection) implements KeyedClient {
    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        return awaitReply(delegate.executeCommand(key, command));
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        return awaitReply(delegate.runQuery(key, query));
    }

    @Override
    public CompletableFuture<byte[]> runQueryOrCommand(String key, byte[] query, byte[] command) {
        return awaitReply(delegate.runQueryOrCommand(key, query, command));
    }

    @Override
    public boolean isUpgradePending() {
        return delegate.isUpgradePending();
    }

    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        return delegate.awaitChange(key, query, knownResult);
    }

    @Override
    public CompletableFuture<Void> watchKey(String key, byte[] query, byte[] knownResult) {
        return delegate.watchKey(key, query, knownResult);
    }

    private CompletableFuture<byte[]> awaitReply(CompletableFuture<byte[]> reply) {
        connection.resources.admission.load.recordOperation();
        connection.awaitMailbox(reply);
        return reply;
    }
}

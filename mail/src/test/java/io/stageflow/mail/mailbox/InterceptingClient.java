package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.registry.RegistryTransfer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs a test's code between the requests that one operation sends to a mailbox. Each interceptor runs once. */
public final class InterceptingClient implements KeyedClient {
    /** Returns the reply to a request, which {@code sendRequest} passes on to the mailbox. */
    public interface Interceptor {
        CompletableFuture<byte[]> interceptRequest(Supplier<CompletableFuture<byte[]>> sendRequest) throws Exception;
    }

    private record Rule(Predicate<Object> matchesRequest, Interceptor interceptor) {}

    private final KeyedClient delegate;
    private final List<Rule> rules = new CopyOnWriteArrayList<>();

    public InterceptingClient(KeyedClient delegate) {
        this.delegate = delegate;
    }

    /** Intercepts the command with UIDs that has the zero-based {@code batchIndex} among those from now on. */
    public void interceptBatch(int batchIndex, Interceptor interceptor) {
        AtomicInteger batchCount = new AtomicInteger();
        rules.add(new Rule(
                request -> request instanceof MailboxCommand command
                        && (command.getUidsCount() > 0 || command.hasBulk())
                        && batchCount.getAndIncrement() == batchIndex,
                interceptor));
    }

    public void interceptCommand(Predicate<MailboxCommand> matchesCommand, Interceptor interceptor) {
        rules.add(new Rule(
                request -> request instanceof MailboxCommand command && matchesCommand.test(command), interceptor));
    }

    public void interceptQuery(Predicate<StateQuery> matchesQuery, Interceptor interceptor) {
        rules.add(new Rule(request -> request instanceof StateQuery query && matchesQuery.test(query), interceptor));
    }

    /** An interceptor that answers as a release does that lacks the request. */
    public static CompletableFuture<byte[]> answerUnsupported(Supplier<CompletableFuture<byte[]>> sendRequest) {
        return CompletableFuture.completedFuture(MailboxReply.newBuilder()
                .setStatus(MailboxReply.Status.UNSUPPORTED)
                .build()
                .toByteArray());
    }

    public static Interceptor runBefore(Callable<?> action) {
        return sendRequest -> {
            action.call();
            return sendRequest.get();
        };
    }

    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        Supplier<CompletableFuture<byte[]>> sendRequest = () -> delegate.executeCommand(key, command);
        return applyRules(key, () -> Codec.decodeTrusted(MailboxCommand::parseFrom, command), sendRequest);
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        Supplier<CompletableFuture<byte[]>> sendRequest = () -> delegate.runQuery(key, query);
        return applyRules(key, () -> Codec.decodeTrusted(StateQuery::parseFrom, query), sendRequest);
    }

    /** Interceptors see the request as its query. */
    @Override
    public CompletableFuture<byte[]> runQueryOrCommand(String key, byte[] query, byte[] command) {
        Supplier<CompletableFuture<byte[]>> sendRequest = () -> delegate.runQueryOrCommand(key, query, command);
        return applyRules(key, () -> Codec.decodeTrusted(StateQuery::parseFrom, query), sendRequest);
    }

    @Override
    public boolean isUpgradePending() {
        return delegate.isUpgradePending();
    }

    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        return delegate.awaitChange(key, query, knownResult);
    }

    private CompletableFuture<byte[]> applyRules(
            String key, Supplier<Object> decodeRequest, Supplier<CompletableFuture<byte[]>> sendRequest) {
        Optional<Rule> rule = RegistryTransfer.isRegistryKey(key) ? Optional.empty() : takeRule(decodeRequest);
        try {
            return rule.isPresent() ? rule.get().interceptor().interceptRequest(sendRequest) : sendRequest.get();
        } catch (RuntimeException failure) {
            throw failure;
        } catch (Exception failure) {
            throw new IllegalStateException("the interceptor failed", failure);
        }
    }

    /** Atomic, so that a request whose rule another one takes still finds the rules that were added meanwhile. */
    private synchronized Optional<Rule> takeRule(Supplier<Object> decodeRequest) {
        Optional<Rule> rule = rules.stream()
                .filter(candidate -> candidate.matchesRequest().test(decodeRequest.get()))
                .findFirst();
        rule.ifPresent(rules::remove);
        return rule;
    }
}

package io.stageflow.mail.directory;

import io.stageflow.core.graph.UnavailableException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * A directory on a {@link UserStore}. Lookups and logins have separate bounded pools, so password hashing cannot delay
 * mail.
 */
public final class StoredDirectory implements UserDirectory, AutoCloseable {
    static final int LOOKUP_THREAD_COUNT = 16;

    private static final int MAX_QUEUED_CALL_COUNT = 4096;

    private final UserStore store;
    private final LocalDomains domains;
    private final ExecutorService lookupPool = createPool("directory-lookup-", LOOKUP_THREAD_COUNT);
    private final ExecutorService loginPool =
            createPool("directory-login-", Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    public StoredDirectory(UserStore store, LocalDomains domains) {
        this.store = store;
        this.domains = domains;
    }

    @Override
    public CompletableFuture<List<Account>> resolveRecipient(String address) {
        List<String> keys = domains.listLookupKeys(address);
        return callStore(keys.isEmpty() || store.isInMemory() ? Runnable::run : lookupPool, () -> {
            for (String key : keys) {
                List<Account> accounts = store.findAccounts(key);
                if (!accounts.isEmpty()) {
                    return accounts;
                }
            }
            return List.of();
        });
    }

    @Override
    public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
        // LDAP treats a bind with an empty password as a successful anonymous one.
        return password.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : callStore(loginPool, () -> store.checkPassword(Addresses.normalizeAddress(userName), password));
    }

    @Override
    public void close() {
        lookupPool.shutdown();
        loginPool.shutdown();
        store.close();
    }

    private <T> CompletableFuture<T> callStore(Executor executor, Callable<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            executor.execute(() -> {
                try {
                    result.complete(call.call());
                } catch (Exception failure) {
                    reportFailure(result, failure.toString());
                }
            });
        } catch (RejectedExecutionException _) {
            reportFailure(result, MAX_QUEUED_CALL_COUNT + " calls are queued");
        }
        return result;
    }

    private void reportFailure(CompletableFuture<?> result, String cause) {
        LoggerFactory.getLogger(StoredDirectory.class).warn("The user directory is unavailable: {}", cause);
        result.completeExceptionally(new UnavailableException("the user directory is unavailable"));
    }

    private static ExecutorService createPool(String namePrefix, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_CALL_COUNT),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }
}

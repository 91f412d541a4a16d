package io.stageflow.mail.directory;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserStore.User;
import io.stageflow.mail.registry.AccountRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.slf4j.LoggerFactory;

/**
 * A directory on a {@link UserStore}. Recipient lookups, login lookups and password checks have separate bounded pools,
 * so password hashing delays neither mail nor open sessions.
 */
public final class StoredDirectory implements UserDirectory, AutoCloseable {
    static final int LOOKUP_THREAD_COUNT = 16;

    private static final int MAX_QUEUED_CALL_COUNT = 4096;
    private static final int MAX_CONCURRENT_READS_PER_ALIAS = 32;

    private final UserStore store;
    private final LocalDomains domains;
    private final ExecutorService lookupPool = createPool("directory-lookup-", LOOKUP_THREAD_COUNT);
    private final ExecutorService loginPool = createPool("directory-login-", LOOKUP_THREAD_COUNT);
    private final PasswordChecker passwords;

    /** Starts {@code store}. */
    public StoredDirectory(UserStore store, LocalDomains domains, AccountRegistry registry, Metrics metrics) {
        this.store = store;
        this.domains = domains;
        this.passwords = new PasswordChecker(metrics);
        store.startStore(registry, metrics);
    }

    @Override
    public CompletableFuture<List<Account>> resolveRecipient(String address) {
        return findUsers(domains.listLookupKeys(address), lookupPool).thenCompose(this::resolveAccounts);
    }

    @Override
    public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
        return startLogin(userName, password, new CompletableFuture<>()).thenCompose(StoredDirectory::completeLogin);
    }

    @Override
    public CompletableFuture<Optional<CompletableFuture<Account>>> startLogin(
            String userName, String password, CompletableFuture<?> cancellation) {
        // LDAP treats a bind with an empty password as a successful anonymous one.
        return password.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : checkLogin(userName, password, PasswordCheck.NONE, cancellation);
    }

    @Override
    public CompletableFuture<Optional<Account>> confirmLogin(String userName, String password, Account account) {
        return checkLogin(userName, password, account.check(), new CompletableFuture<>())
                .thenCompose(StoredDirectory::completeLogin);
    }

    @Override
    public CompletableFuture<Optional<Account>> findAccount(String userName, boolean includesDisabled) {
        return findUser(userName)
                .thenApply(found -> found.filter(user -> includesDisabled || !user.isDisabled())
                        .map(user -> resolveLogin(
                                user, new PasswordCheck(user.getCredentialVersion(), user.getPasswordVersion(), 0))))
                .thenCompose(StoredDirectory::completeLogin);
    }

    @Override
    public CompletableFuture<Optional<String>> findMailbox(String userName) {
        return findUser(userName)
                .thenCompose(user -> resolveAccounts(user.stream().toList()))
                .thenApply(accounts -> accounts.stream().map(Account::mailbox).findFirst());
    }

    @Override
    public CompletableFuture<Boolean> hasUser(String userName) {
        return findUser(userName).thenApply(Optional::isPresent);
    }

    @Override
    public CompletableFuture<OptionalLong> findUserFingerprint(String userName) {
        return store.hasAccountIds()
                ? UserDirectory.super.findUserFingerprint(userName)
                : findUser(userName)
                        .thenApply(user -> OptionalLong.of(
                                user.map(User::getCredentialVersion).orElse(0L)));
    }

    @Override
    public CompletableFuture<Optional<String>> findRenamedUser(String address, long fingerprint) {
        if (store.hasAccountIds()) {
            return UserDirectory.super.findRenamedUser(address, fingerprint);
        }
        return findUsers(domains.listSpellings(address), loginPool)
                .thenApply(users -> users.stream()
                        .filter(user -> users.size() == 1 && user.getCredentialVersion() == fingerprint)
                        .filter(user -> user.findIdMailbox().isEmpty())
                        .map(user -> user.getAddresses().getFirst())
                        .findFirst());
    }

    @Override
    public void attachMailbox(String userName, String mailbox) {
        findUser(userName)
                .join()
                .orElseThrow(() -> new IllegalArgumentException("the directory has no user " + userName))
                .attachMailbox(mailbox);
    }

    @Override
    public CompletableFuture<Optional<String>> findAccountId(String userName) {
        return findUser(userName).thenApply(user -> user.flatMap(User::getAccountId));
    }

    @Override
    public CompletableFuture<Optional<String>> findIdOwner(String mailbox) {
        return callStore(loginPool, () -> store.findIdOwner(mailbox));
    }

    @Override
    public CompletableFuture<Optional<String>> findIdMailbox(String userName) {
        return findUser(userName).thenApply(user -> user.flatMap(User::findIdMailbox));
    }

    @Override
    public CompletableFuture<Boolean> containsAccount(String accountId) {
        return callStore(loginPool, () -> store.containsAccount(accountId));
    }

    @Override
    public void close() {
        lookupPool.shutdown();
        loginPool.shutdown();
        passwords.close();
        store.close();
    }

    /** Returns the only user with the login name {@code userName}. */
    CompletableFuture<Optional<User>> findUser(String userName) {
        List<String> spellings = domains.listSpellings(Addresses.normalizeAddress(userName));
        return callStore(selectExecutor(spellings, loginPool), () -> store.findLoginUsers(spellings))
                .thenApply(users -> {
                    List<User> owners = users.stream()
                            .filter(user -> user.getAddresses().stream().anyMatch(spellings::contains))
                            .toList();
                    return owners.size() == 1 ? Optional.of(owners.getFirst()) : Optional.empty();
                });
    }

    private CompletableFuture<List<User>> findUsers(List<String> keys, Executor pool) {
        return callStore(selectExecutor(keys, pool), () -> store.findUsers(keys));
    }

    private Executor selectExecutor(List<String> keys, Executor pool) {
        return keys.isEmpty() || store.isInMemory() ? Runnable::run : pool;
    }

    private CompletableFuture<Optional<CompletableFuture<Account>>> checkLogin(
            String userName, String password, PasswordCheck previous, CompletableFuture<?> cancellation) {
        return findUser(userName).thenCompose(found -> {
            if (found.isEmpty()
                    || (!previous.equals(PasswordCheck.NONE)
                            && found.get().getPasswordVersion() != previous.passwordVersion())) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            User user = found.get();
            if (previous.credentialVersion() != 0 && user.getCredentialVersion() == previous.credentialVersion()) {
                return CompletableFuture.completedFuture(Optional.of(resolveLogin(user, previous)));
            }
            PasswordCheck check = new PasswordCheck(
                    user.getCredentialVersion(), user.getPasswordVersion(), System.currentTimeMillis());
            return checkPassword(user, password, previous, cancellation)
                    .thenApply(checked -> checked.map(_ -> resolveLogin(user, check)));
        });
    }

    private CompletableFuture<Optional<User>> checkPassword(
            User user, String password, PasswordCheck previous, CompletableFuture<?> cancellation) {
        if (cancellation.isDone()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        CompletableFuture<Boolean> check = previous.equals(PasswordCheck.NONE) || user.getPasswordHash() != null
                ? passwords.checkPassword(user, password)
                : passwords.recheckWithServer(user, password, previous.epochMillis());
        var _ = cancellation.thenRun(() -> check.cancel(false));
        CompletableFuture<Optional<User>> result = new CompletableFuture<>();
        var _ = check.whenComplete((isCorrect, failure) -> {
            switch (failure) {
                case null -> result.complete(Optional.of(user).filter(_ -> isCorrect));
                case CancellationException _, RejectedExecutionException _ -> result.completeExceptionally(failure);
                default -> reportFailure(result, failure.toString());
            }
        });
        return result;
    }

    private static CompletableFuture<Optional<Account>> completeLogin(Optional<CompletableFuture<Account>> login) {
        return login.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : login.get().thenApply(Optional::of);
    }

    private CompletableFuture<Account> resolveLogin(User user, PasswordCheck check) {
        return resolveAccounts(List.of(user))
                .thenApply(List::getFirst)
                .thenApply(account -> new Account(account.mailbox(), account.quotaBytes(), check));
    }

    /** A read of the registry has a thread of its own, so that an unavailable partition delays no other lookup. */
    private CompletableFuture<List<Account>> resolveAccounts(List<User> users) {
        List<Account> accounts = new ArrayList<>(users.size());
        for (User user : users) {
            String mailbox = user.findCachedMailbox();
            if (mailbox == null) {
                return callStore(
                        Thread::startVirtualThread,
                        () -> users.stream()
                                .gather(Gatherers.mapConcurrent(
                                        MAX_CONCURRENT_READS_PER_ALIAS, StoredDirectory::readAccount))
                                .toList());
            }
            accounts.add(new Account(mailbox, user.getQuotaBytes()));
        }
        return CompletableFuture.completedFuture(accounts);
    }

    private static Account readAccount(User user) {
        String mailbox = user.findCachedMailbox();
        return new Account(mailbox != null ? mailbox : user.resolveMailbox(), user.getQuotaBytes());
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

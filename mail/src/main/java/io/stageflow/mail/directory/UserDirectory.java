package io.stageflow.mail.directory;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Maps addresses and credentials to mailboxes. Thread-safe and non-blocking; a future fails if the directory is
 * unavailable.
 */
public interface UserDirectory {
    /**
     * An account.
     *
     * @param mailbox the key in the graph, which need not be an address of the account
     * @param quotaBytes 0 if there is no quota
     * @param check what a login was checked against; otherwise {@link PasswordCheck#NONE}
     */
    record Account(String mailbox, long quotaBytes, PasswordCheck check) {
        public Account(String mailbox, long quotaBytes) {
            this(mailbox, quotaBytes, PasswordCheck.NONE);
        }
    }

    /** The versions of a {@link UserStore.User} whose password was correct at {@code epochMillis}. */
    record PasswordCheck(long credentialVersion, long passwordVersion, long epochMillis) {
        public static final PasswordCheck NONE = new PasswordCheck(0, 0, 0);
    }

    /** Resolves letter case, a plus tag and aliases. Returns an empty list for an unknown address. */
    CompletableFuture<List<Account>> resolveRecipient(String address);

    /** Returns the mailbox of the user with the login name {@code userName}. */
    default CompletableFuture<Optional<String>> findMailbox(String userName) {
        return resolveRecipient(userName)
                .thenApply(accounts -> accounts.stream().map(Account::mailbox).findFirst());
    }

    /** Unlike {@link #findMailbox}, assigns no mailbox, and succeeds for a user who waits for the operator. */
    default CompletableFuture<Boolean> hasUser(String userName) {
        return findMailbox(userName).thenApply(Optional::isPresent);
    }

    /**
     * Returns a digest of the user's salted password hash, or 0 if there is no such user or hash. Only an equal nonzero
     * value shows that two clusters have the same user. Empty if the directory's accounts have ids.
     */
    default CompletableFuture<OptionalLong> findUserFingerprint(String userName) {
        return CompletableFuture.completedFuture(OptionalLong.empty());
    }

    /**
     * Returns the address of the only target of the alias {@code address}, if that user has {@code fingerprint} and no
     * id.
     */
    default CompletableFuture<Optional<String>> findRenamedUser(String address, long fingerprint) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Gives {@code mailbox} to a user that {@link #findRenamedUser} has returned. Blocks. */
    default void attachMailbox(String userName, String mailbox) {
        throw new UnsupportedOperationException("the directory has no renamed users");
    }

    /** Returns the id of the user's account, if the directory stores one. */
    default CompletableFuture<Optional<String>> findAccountId(String userName) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Whether a user has an id that {@link #findAccountId} has returned. */
    default CompletableFuture<Boolean> containsAccount(String accountId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns the address of the user whose line in a user file has the id of {@code mailbox}. */
    default CompletableFuture<Optional<String>> findIdOwner(String mailbox) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns the mailbox that the id of the user's line in a user file names. */
    default CompletableFuture<Optional<String>> findIdMailbox(String userName) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns the account if {@code password} is correct for {@code userName}. */
    CompletableFuture<Optional<Account>> authenticate(String userName, String password);

    /**
     * Like {@link #authenticate}, but completes once the password is checked. The account follows, and may wait for the
     * registry. Once {@code cancellation} completes, no check starts. The result fails with
     * {@code RejectedExecutionException} if too many checks wait.
     */
    default CompletableFuture<Optional<CompletableFuture<Account>>> startLogin(
            String userName, String password, CompletableFuture<?> cancellation) {
        return authenticate(userName, password).thenApply(account -> account.map(CompletableFuture::completedFuture));
    }

    /** Like {@link #authenticate}, for credentials that were correct for {@code account}, which may save work. */
    default CompletableFuture<Optional<Account>> confirmLogin(String userName, String password, Account account) {
        return authenticate(userName, password);
    }

    /**
     * Returns the account of the login name {@code userName} without a password. Its {@code check} changes when the
     * user's credentials do. {@code includesDisabled} also finds a user who may not log in.
     */
    default CompletableFuture<Optional<Account>> findAccount(String userName, boolean includesDisabled) {
        return findMailbox(userName).thenApply(found -> found.map(mailbox -> new Account(mailbox, 0)));
    }

    /** Returns {@code userName} in normal form, and then with each form of its domain. */
    static List<String> listSpellings(String userName) {
        String address = Addresses.normalizeAddress(userName);
        return Stream.concat(Stream.of(address), Addresses.listSpellings(address).stream())
                .distinct()
                .toList();
    }

    /** Returns the same text for all spellings of {@code userName}. */
    static String normalizeUserName(String userName) {
        return Addresses.listSpellings(Addresses.normalizeAddress(userName)).getLast();
    }
}

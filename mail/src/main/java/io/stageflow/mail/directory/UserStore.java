package io.stageflow.mail.directory;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.registry.AccountRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The blocking back end of a {@link StoredDirectory}. Addresses are normalized. Thread-safe. */
public interface UserStore extends AutoCloseable {
    /** A user as one lookup found it. The methods for mailboxes need a started store. */
    interface User {
        /** Returns the addresses that are login names of this user: at least one. */
        List<String> getAddresses();

        /** Empty unless the store {@link UserStore#hasAccountIds}. */
        default Optional<String> getAccountId() {
            return Optional.empty();
        }

        /** Returns the mailbox that the id of the user's line names. Neither attach nor detach changes it. */
        default Optional<String> findIdMailbox() {
            return Optional.empty();
        }

        long getQuotaBytes();

        /** Returns a value that changes when the password changes or the user is disabled; 0 if there is none. */
        long getCredentialVersion();

        /** Returns a value that changes only with the password; 0 if there is none. */
        default long getPasswordVersion() {
            return 0;
        }

        /** Whether the operator has disabled all logins, also those without a password. */
        default boolean isDisabled() {
            return false;
        }

        boolean checkPassword(String password) throws IOException;

        /**
         * Like {@link #checkPassword}, for a password that was correct at {@code checkEpochMillis}. All sessions of a
         * user together cause one failed attempt per change of the password.
         */
        default boolean recheckPassword(String password, long checkEpochMillis) throws IOException {
            return checkPassword(password);
        }

        /** Returns the hash that alone decides {@link #checkPassword}, or null if a server decides. */
        default @Nullable String getPasswordHash() {
            return null;
        }

        /** Returns the mailbox if it is known without a read of the registry. Does not block. */
        @Nullable
        String findCachedMailbox();

        String resolveMailbox();

        void attachMailbox(String mailbox);
    }

    /** Starts the background work that keeps {@code registry} up to date. */
    void startStore(AccountRegistry registry, Metrics metrics);

    /** Returns the user, or the users of the alias, at the first of {@code addresses} that has any. */
    List<User> findUsers(List<String> addresses) throws IOException;

    /** Like {@link #findUsers}, but may omit the members of a group, whose address is no login name. */
    default List<User> findLoginUsers(List<String> addresses) throws IOException {
        return findUsers(addresses);
    }

    /** Whether {@link #findUsers} returns without waiting, and may therefore run on an event loop. */
    default boolean isInMemory() {
        return false;
    }

    /** Whether every user has an id of the store that the registry maps to its mailbox. */
    default boolean hasAccountIds() {
        return true;
    }

    /** Whether a user has the id {@code accountId}. */
    default boolean containsAccount(String accountId) throws IOException {
        return false;
    }

    /** Returns the address of the user whose {@link User#findIdMailbox} is {@code mailbox}. */
    default Optional<String> findIdOwner(String mailbox) {
        return Optional.empty();
    }

    @Override
    void close();
}

package io.stageflow.mail.directory;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The blocking back end of a {@link StoredDirectory}. Addresses are normalized. Thread-safe. */
public interface UserStore extends AutoCloseable {
    /** Returns the account of a user, the accounts of an alias, or an empty list. */
    List<Account> findAccounts(String address) throws IOException;

    Optional<Account> checkPassword(String userName, String password) throws IOException;

    /** Whether {@link #findAccounts} returns without waiting, and may therefore run on an event loop. */
    default boolean isInMemory() {
        return false;
    }

    @Override
    void close();
}

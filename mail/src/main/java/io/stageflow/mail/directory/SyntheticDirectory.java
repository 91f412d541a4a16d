package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directory of a local cluster: {@code postmaster} and {@code user0} to {@code user<mailboxCount - 1>} at one
 * domain, with one shared password. It stores nothing per mailbox.
 */
public final class SyntheticDirectory implements UserDirectory {
    private final String postmasterAddress;
    private final Pattern userPattern;
    private final long mailboxCount;
    private final byte[] sharedPassword;

    public SyntheticDirectory(String domain, long mailboxCount, String password) {
        String suffix = Addresses.normalizeAddress("@" + domain);
        this.postmasterAddress = Addresses.POSTMASTER + suffix;
        this.userPattern = Pattern.compile("user(0|[1-9][0-9]{0,17})" + Pattern.quote(suffix));
        this.mailboxCount = mailboxCount;
        this.sharedPassword = password.getBytes(UTF_8);
    }

    @Override
    public CompletableFuture<List<Account>> resolveRecipient(String address) {
        String mailbox = address.equalsIgnoreCase(Addresses.POSTMASTER)
                ? postmasterAddress
                : Addresses.removePlusTag(Addresses.normalizeAddress(address));
        return CompletableFuture.completedFuture(hasMailbox(mailbox) ? List.of(new Account(mailbox, 0)) : List.of());
    }

    @Override
    public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
        String mailbox = Addresses.normalizeAddress(userName);
        boolean isValid = MessageDigest.isEqual(password.getBytes(UTF_8), sharedPassword) && hasMailbox(mailbox);
        return CompletableFuture.completedFuture(isValid ? Optional.of(new Account(mailbox, 0)) : Optional.empty());
    }

    private boolean hasMailbox(String mailbox) {
        Matcher matcher = userPattern.matcher(mailbox);
        return matcher.matches()
                ? Long.parseLong(mailbox, matcher.start(1), matcher.end(1), 10) < mailboxCount
                : mailbox.equals(postmasterAddress);
    }
}

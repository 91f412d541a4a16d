package io.stageflow.mail.directory;

import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.UnknownAccountException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The operator's access to the mailboxes of an address. Methods block, and throw {@link IllegalArgumentException} for a
 * wrong argument.
 */
public record MailboxAssignments(StoredDirectory directory, AccountRegistry registry) {
    /** A mailbox that an address has, or has had. */
    public record Mailbox(String mailbox, long messageCount, boolean isCurrent) {}

    /** Also lists the mailboxes of an address that has no user. */
    public List<Mailbox> listMailboxes(String address) {
        Optional<UserStore.User> user = directory.findUser(address).join();
        Optional<String> current = user.flatMap(MailboxAssignments::findCurrentMailbox);
        Stream<String> recorded = user
                .map(UserStore.User::getAddresses)
                .orElseGet(() -> Addresses.listSpellings(Addresses.normalizeAddress(address)))
                .stream()
                .flatMap(spelling -> registry.listMailboxes(spelling).stream());
        return Stream.concat(recorded, current.stream())
                .distinct()
                .map(mailbox ->
                        new Mailbox(mailbox, registry.countMessages(mailbox), current.equals(Optional.of(mailbox))))
                .filter(mailbox -> mailbox.isCurrent() || registry.hasUserData(mailbox.mailbox()))
                .toList();
    }

    public void attachMailbox(String address, String mailbox) {
        UserStore.User user = requireUser(address);
        String key = Addresses.normalizeAddress(mailbox);
        if (user.findIdMailbox().isPresent()) {
            throw new IllegalArgumentException(
                    "the id of address=%s decides its mailbox; for mailbox=%s, write id=%s in its line"
                            .formatted(address, key, AccountIds.formatId(key)));
        }
        if (!registry.hasUserData(key)
                && user.getAddresses().stream()
                        .noneMatch(own -> registry.listMailboxes(own).contains(key))) {
            throw new IllegalArgumentException("mailbox=%s does not exist or has no messages".formatted(mailbox));
        }
        assignMailbox(user, key);
    }

    /** Gives the user a new, empty mailbox. */
    public void detachMailbox(String address) {
        UserStore.User user = requireUser(address);
        if (user.findIdMailbox().isPresent()) {
            throw new IllegalArgumentException(
                    "the id of address=%s decides its mailbox; for an empty one, write a new id in its line"
                            .formatted(address));
        }
        assignMailbox(
                user,
                AccountRegistry.createMailboxKey(
                        user.getAddresses().getFirst(), UUID.randomUUID().toString()));
    }

    private void assignMailbox(UserStore.User user, String mailbox) {
        Optional<String> current = findCurrentMailbox(user);
        if (!current.equals(Optional.of(mailbox))) {
            Stream<String> recorded =
                    user.getAddresses().stream().flatMap(address -> registry.listMailboxes(address).stream());
            registry.raiseUidValidity(
                    mailbox, Stream.concat(recorded, current.stream()).toList());
        }
        user.attachMailbox(mailbox);
    }

    /** The operator needs the list most when this node cannot identify the account. */
    static Optional<String> findCurrentMailbox(UserStore.User user) {
        try {
            return Optional.of(user.resolveMailbox());
        } catch (UnknownAccountException _) {
            return Optional.empty();
        }
    }

    private UserStore.User requireUser(String address) {
        return directory
                .findUser(address)
                .join()
                .orElseThrow(() -> new IllegalArgumentException("the directory has no user " + address));
    }
}

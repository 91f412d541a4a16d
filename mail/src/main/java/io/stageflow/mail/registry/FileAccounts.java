package io.stageflow.mail.registry;

import static io.stageflow.mail.registry.AccountRegistry.hasCurrentAssignment;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import java.util.List;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Assigns mailboxes to the users of a file, which have no id: an account lasts from the addition of its line to its
 * removal. Every node reports the changes that it sees, at its own time, so each operation is idempotent. Thread-safe.
 */
public record FileAccounts(AccountRegistry registry) {
    /**
     * A user in one version of the file.
     *
     * @param passwordHash empty if the user cannot log in
     * @param epoch the registry's epoch when the node loaded that version
     */
    public record User(String address, String passwordHash, long epoch) {
        private ByteString computeCredential() {
            return passwordHash.isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(DigestUtils.sha256(passwordHash));
        }
    }

    /** A user that the previous version lacks. {@code formerUser} is its line in that version if it was renamed. */
    public record Addition(
            String address, String passwordHash, @Nullable User formerUser) {}

    /** Whether the mailbox of the user {@code address} is known to be {@code address}. Does not block. */
    public boolean hasDefaultMailbox(String address) {
        return !registry.recordedNames.mayContainName(address);
    }

    public long readEpoch() {
        return registry.readRoot().getEpoch();
    }

    /** Returns the user's mailbox, which is a new one if the address's last user was removed. */
    public String resolveMailbox(User user) {
        return findMailbox(registry.updateHistory(user.address(), history -> assignIfAbsent(history, user)), user)
                .orElseThrow();
    }

    public void attachMailbox(User user, String mailbox) {
        registry.updateHistory(user.address(), history -> assignMailbox(history, user, mailbox));
    }

    /** Declares that users may have been removed before the registry existed. */
    public void reportUnrecordedRemovals() {
        registry.updateRoot(root -> root.setHasUnrecordedRemovals(true));
    }

    public void recordRemovals(List<User> users) {
        registry.recordedNames.addNames(users.stream().map(User::address).toList());
        long epoch =
                registry.updateRoot(root -> root.setEpoch(root.getEpoch() + 1)).getEpoch();
        AccountRegistry.runConcurrently(
                users, user -> registry.updateHistory(user.address(), history -> removeUser(history, user, epoch)));
    }

    /**
     * Records users that a version with {@code previousEpoch} lacks. {@code predatesRegistry} says that this node has
     * followed the file since before the registry existed. Only such a node can tell that the mail at an added address
     * without a history is a former user's: another node may have started with an incomplete file.
     */
    public void recordAdditions(List<Addition> additions, long previousEpoch, boolean predatesRegistry) {
        boolean hasUnrecordedRemovals = registry.readRoot().getHasUnrecordedRemovals();
        List<Addition> relevantAdditions = additions.stream()
                .filter(addition -> hasUnrecordedRemovals
                        || addition.formerUser() != null
                        || !hasDefaultMailbox(addition.address()))
                .toList();
        AccountRegistry.runConcurrently(
                relevantAdditions, addition -> recordAddition(addition, previousEpoch, predatesRegistry));
    }

    private void recordAddition(Addition addition, long previousEpoch, boolean predatesRegistry) {
        User user = new User(addition.address(), addition.passwordHash(), Long.MAX_VALUE);
        Optional<String> renamedMailbox =
                Optional.ofNullable(addition.formerUser()).map(this::resolveMailbox);
        List<Assignment> newHistory = registry.updateHistory(user.address(), history -> {
            if (history.stream().anyMatch(assignment -> assignment.getRemovalEpoch() > previousEpoch)) {
                // Other nodes have already recorded a later version of the file.
                return;
            }
            if (renamedMailbox.isPresent() || !history.isEmpty() || registry.countMessages(user.address()) == 0) {
                assignMailbox(
                        history,
                        user,
                        renamedMailbox.or(() -> findMailbox(history, user)).orElseGet(() -> createKey(history, user)));
            } else if (predatesRegistry) {
                assignMailbox(history, user, createKey(history, user));
            }
        });
        findMailbox(newHistory, user)
                .filter(mailbox -> !mailbox.equals(user.address()))
                .ifPresent(mailbox -> LoggerFactory.getLogger(FileAccounts.class)
                        .info("The added user address={} has mailbox={}", user.address(), mailbox));
    }

    private static void removeUser(List<Assignment> history, User user, long epoch) {
        if (history.isEmpty()) {
            assignMailbox(history, user, user.address());
        }
        if (hasCurrentAssignment(history)
                && findMailbox(history, user)
                        .orElseThrow()
                        .equals(history.getLast().getMailbox())) {
            history.add(history.removeLast().toBuilder()
                    .setCredential(user.computeCredential())
                    .setRemovalEpoch(epoch)
                    .build());
        }
    }

    /**
     * A salted hash identifies a restored line. Otherwise the user is the one that had the address when the node loaded
     * the file, so that a node with an outdated file never gives a former user the next user's mailbox.
     */
    private static Optional<String> findMailbox(List<Assignment> history, User user) {
        if (history.isEmpty()) {
            return Optional.of(user.address());
        }
        ByteString credential = user.computeCredential();
        return history.reversed().stream()
                .filter(assignment ->
                        !credential.isEmpty() && assignment.getCredential().equals(credential))
                .findFirst()
                .or(() -> history.stream()
                        .filter(assignment -> assignment.getRemovalEpoch() > user.epoch())
                        .findFirst())
                .or(() -> Optional.of(history.getLast()).filter(_ -> hasCurrentAssignment(history)))
                .map(Assignment::getMailbox);
    }

    private static void assignIfAbsent(List<Assignment> history, User user) {
        if (findMailbox(history, user).isEmpty()) {
            assignMailbox(history, user, createKey(history, user));
        }
    }

    private static void assignMailbox(List<Assignment> history, User user, String mailbox) {
        if (hasCurrentAssignment(history)) {
            if (history.getLast().getMailbox().equals(mailbox)) {
                return;
            }
            history.add(history.removeLast().toBuilder().clearCredential().build());
        }
        history.add(Assignment.newBuilder()
                .setMailbox(mailbox)
                .setCredential(user.computeCredential())
                .build());
    }

    private static String createKey(List<Assignment> history, User user) {
        long removalEpoch = history.isEmpty() ? 0 : history.getLast().getRemovalEpoch();
        return AccountRegistry.createMailboxKey(user.address(), removalEpoch + " " + user.passwordHash());
    }
}

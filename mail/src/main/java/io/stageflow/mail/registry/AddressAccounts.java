package io.stageflow.mail.registry;

import static io.stageflow.mail.registry.AccountRegistry.hasCurrentAssignment;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.registry.FileAccounts.User;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A view of the mutable history of one address as a sequence of accounts. An account is represented by its last
 * assignment: one with a removal epoch, or the last of the history. Its other assignments are detached mailboxes.
 */
record AddressAccounts(String address, List<Assignment> history) {
    /** Returns the newest account. An address without a history has one whose mailbox is the address. */
    Assignment getLastAccount() {
        return listAccounts().getLast();
    }

    boolean isRemoved() {
        return getLastAccount().getRemovalEpoch() != 0;
    }

    /** Returns the epoch of the last addition or removal. */
    long getLastChangeEpoch() {
        return isRemoved()
                ? getLastAccount().getRemovalEpoch()
                : getLastAccount().getStartEpoch();
    }

    /**
     * Returns the account of {@code user}, unless its version of the file is unordered with the address's changes and
     * its salted hash identifies no account either.
     */
    Optional<Assignment> findAccount(User user) {
        List<Assignment> accounts = listAccounts();
        VersionPosition position = user.position();
        return findLastAccount(account -> !account.getIsSuperseded() && user.hasCredentialOf(account))
                .or(() -> findLastAccount(account -> position.includesChange(account.getStartEpoch()))
                        .filter(account ->
                                account.getRemovalEpoch() == 0 || position.precedesChange(account.getRemovalEpoch())))
                .or(() -> Optional.of(accounts.getLast())
                        .filter(last -> !isRemoved()
                                && accounts.stream()
                                        .allMatch(
                                                account -> account.getMailbox().equals(last.getMailbox()))));
    }

    boolean isCurrentUser(User user) {
        return !isRemoved() && findAccount(user).equals(Optional.of(getLastAccount()));
    }

    Optional<Assignment> findLastAccount(Predicate<Assignment> condition) {
        return listAccounts().reversed().stream().filter(condition).findFirst();
    }

    /**
     * Returns the account that {@code renamedAccount} became at this address if it was removed and has not continued,
     * and otherwise the newest account.
     */
    Assignment findSuccessor(Assignment renamedAccount) {
        Assignment last = getLastAccount();
        return findLastAccount(account -> account.getStartEpoch() == renamedAccount.getRemovalEpoch())
                .filter(account ->
                        !account.getIsSuperseded() && !account.getMailbox().equals(last.getMailbox()))
                .orElse(last);
    }

    /** Whether the current account got its mailbox by an attach or detach. */
    boolean isReassigned() {
        return hasCurrentAssignment(history)
                && history.size() > 1
                && history.get(history.size() - 2).getRemovalEpoch() == 0;
    }

    void startAccount(User user, String mailbox) {
        addAssignment(user, mailbox, user.position().getEpoch());
    }

    void endAccount(ByteString lastCredential, long epoch) {
        updateLastAssignment(last -> last.setCredential(lastCredential).setRemovalEpoch(epoch));
    }

    /** Gives the current account another mailbox. */
    void reassignAccount(User user, String mailbox) {
        Assignment account = getLastAccount();
        if (!account.getMailbox().equals(mailbox)) {
            updateLastAssignment(Assignment.Builder::clearCredential);
            addAssignment(user, mailbox, account.getStartEpoch());
        }
    }

    /** Applies {@code change} to each removed account that satisfies {@code condition}. */
    void updateRemovedAccounts(Predicate<Assignment> condition, UnaryOperator<Assignment.Builder> change) {
        history.replaceAll(assignment -> assignment.getRemovalEpoch() != 0 && condition.test(assignment)
                ? change.apply(assignment.toBuilder()).build()
                : assignment);
    }

    private void addAssignment(User user, String mailbox, long startEpoch) {
        history.add(Assignment.newBuilder()
                .setMailbox(mailbox)
                .setCredential(user.computeCredential())
                .setStartEpoch(startEpoch)
                .build());
    }

    private void updateLastAssignment(UnaryOperator<Assignment.Builder> change) {
        Assignment last = history.isEmpty() ? getLastAccount() : history.removeLast();
        history.add(change.apply(last.toBuilder()).build());
    }

    /** An account without a recorded start began when its predecessor was removed. */
    private List<Assignment> listAccounts() {
        if (history.isEmpty()) {
            return List.of(Assignment.newBuilder().setMailbox(address).build());
        }
        List<Assignment> accounts = new ArrayList<>();
        for (int index = 0; index < history.size(); index++) {
            Assignment assignment = history.get(index);
            if (assignment.getRemovalEpoch() != 0 || index == history.size() - 1) {
                accounts.add(
                        assignment.getStartEpoch() != 0 || accounts.isEmpty()
                                ? assignment
                                : assignment.toBuilder()
                                        .setStartEpoch(accounts.getLast().getRemovalEpoch())
                                        .build());
            }
        }
        return accounts;
    }
}

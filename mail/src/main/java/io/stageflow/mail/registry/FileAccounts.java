package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Assigns mailboxes to the users of a file, which have no id: an account lasts from the addition of its line to its
 * removal. Every node reports the differences that it sees, at its own time. A change has the epoch of its version, and
 * applies only if that version includes the address's last change, so a repeated or late report has no effect.
 * Thread-safe.
 */
public record FileAccounts(AccountRegistry registry) {
    /**
     * A user in one version of the file.
     *
     * @param passwordHash empty if the user cannot log in
     */
    public record User(String address, String passwordHash, VersionPosition position) {
        ByteString computeCredential() {
            return passwordHash.isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(DigestUtils.sha256(passwordHash));
        }

        boolean hasCredentialOf(Assignment account) {
            return !passwordHash.isEmpty()
                    && (account.getCredential().equals(computeCredential())
                            || account.getCredential().equals(encodeFingerprint(computeFingerprint(passwordHash))));
        }
    }

    /**
     * A user that the previous version lacks.
     *
     * @param formerUser its line at another address, if it had one
     * @param isRespelled whether {@code formerUser} is the previous version's line with another form of the domain
     */
    public record Addition(User user, @Nullable User formerUser, boolean isRespelled) {}

    /** The lines of an address whose password hash differs from that in the previous version. */
    public record HashChange(User user, User previousUser) {}

    /** Returns the digest of {@code passwordHash} that a backup holds, or 0 if it is empty. */
    public static long computeFingerprint(String passwordHash) {
        return passwordHash.isEmpty() ? 0 : MurmurHash2.hash64(passwordHash);
    }

    /** Returns the credential of an account whose hash is known only from a backup. */
    static ByteString encodeFingerprint(long fingerprint) {
        return ByteString.copyFromUtf8(Long.toHexString(fingerprint));
    }

    /** Whether the mailbox of the user {@code address} is known to be {@code address}. Does not block. */
    public boolean hasDefaultMailbox(String address) {
        return !registry.recordedNames.mayContainName(address);
    }

    /**
     * Returns the user's mailbox. A node with an outdated file gets that of the account in its version, or an
     * {@link UnknownAccountException}.
     */
    public String resolveMailbox(User user) {
        AddressAccounts accounts = readAccounts(user.address());
        if (user.position().includesChange(accounts.getLastChangeEpoch()) && accounts.isCurrentUser(user)) {
            return accounts.getLastAccount().getMailbox();
        }
        User latestUser = findLatestUser(user);
        return updateAccounts(user.address(), current -> admitUser(current, latestUser, null))
                .findAccount(latestUser)
                // A line without a hash may equally be that of a later account, in a file that no other node has yet.
                .filter(account -> account.getRemovalEpoch() == 0
                        || !(account.getIsSuperseded() || user.passwordHash().isEmpty()))
                .orElseThrow(() -> new UnknownAccountException(user.address()))
                .getMailbox();
    }

    /**
     * Throws {@link UnknownAccountException} if no node has compared the version of {@code user} with another one, and
     * its address has neither a history nor mail.
     */
    public void requireKnownAccount(User user) {
        if (readAccounts(user.address()).history().isEmpty()
                && registry.countMessages(user.address()) == 0
                && findLatestUser(user).position().hasUnknownDifferences()) {
            throw new UnknownAccountException(user.address());
        }
    }

    /** Whether a removed account had the address and the last hash of {@code user}. */
    public boolean hasRemovedAccount(User user) {
        return findRemovedAccount(user).isPresent();
    }

    /** Like {@link #hasRemovedAccount}, unless that account has continued. */
    public boolean isRestorable(User user) {
        return findRemovedAccount(user)
                .filter(account -> !account.getIsSuperseded())
                .isPresent();
    }

    /** Also decides that {@code user} has the address now, unless its version is known to be outdated. */
    public void attachMailbox(User user, String mailbox) {
        User latestUser = findLatestUser(user);
        VersionPosition position = latestUser.position();
        updateAccounts(user.address(), accounts -> {
            admitUser(accounts, latestUser, null);
            if (accounts.isCurrentUser(latestUser)) {
                accounts.reassignAccount(latestUser, mailbox);
            } else if (position.graph.isOrdered(position.getEpoch(), accounts.getLastChangeEpoch())
                    && !accounts.isRemoved()) {
                throw new IllegalArgumentException(
                        "address=%s has a newer user than this node's user file; update the file, or use another node"
                                .formatted(user.address()));
            } else {
                if (!accounts.isRemoved()) {
                    accounts.endAccount(accounts.getLastAccount().getCredential(), position.getEpoch());
                }
                startAccount(accounts, latestUser, mailbox);
            }
        });
    }

    /** Declares that users may have been removed before the registry existed. */
    public void reportUnrecordedRemovals() {
        registry.updateRoot(root -> root.setHasUnrecordedRemovals(true));
    }

    /** Records that the version at {@code position} lacks {@code users}, which are those of the previous version. */
    public void recordRemovals(List<User> users, VersionPosition position) {
        // After a loss, a listed name without a history would count as lost.
        AccountRegistry.runConcurrently(users, user -> {
            if (registry.getRegister(user.address()).readLossGeneration() > 0) {
                updateAccounts(user.address(), accounts -> {
                    if (accounts.history().isEmpty()) {
                        accounts.history().add(accounts.getLastAccount());
                    }
                });
            }
        });
        registry.recordedNames.addNames(users.stream().map(User::address).toList());
        AccountRegistry.runConcurrently(
                users, user -> updateAccounts(user.address(), accounts -> removeUser(accounts, user, position)));
    }

    /**
     * {@code predatesRegistry} says that this node has followed the file since before the registry existed. Only such a
     * node can tell that the mail at an added address without a history is a former user's: another node may have
     * started with an incomplete file.
     */
    public void recordAdditions(List<Addition> additions, boolean predatesRegistry) {
        boolean hasUnrecordedRemovals = registry.readRoot().getHasUnrecordedRemovals();
        List<Addition> relevantAdditions = additions.stream()
                .filter(addition -> hasUnrecordedRemovals
                        || addition.formerUser() != null
                        || !hasDefaultMailbox(addition.user().address()))
                .toList();
        AccountRegistry.runConcurrently(relevantAdditions, addition -> recordAddition(addition, predatesRegistry));
    }

    /**
     * This node's last file before the registry lacked {@code additions}. Mail at their addresses is a former user's,
     * unless this node was outdated, so lookups fail until another node reports that it had the same version.
     */
    public void deferOlderMail(List<Addition> additions) {
        AccountRegistry.runConcurrently(
                additions.stream().map(Addition::user).toList(),
                user -> updateAccounts(user.address(), accounts -> {
                    if (accounts.history().isEmpty() && registry.countMessages(user.address()) > 0) {
                        accounts.history()
                                .add(createPlaceholder(user.address(), Long.MAX_VALUE).toBuilder()
                                        .setStartEpoch(user.position().getEpoch())
                                        .build());
                    }
                }));
    }

    public void recordHashChanges(List<HashChange> changes) {
        AccountRegistry.runConcurrently(
                changes.stream()
                        .filter(change -> !hasDefaultMailbox(change.user().address()))
                        .toList(),
                change -> updateAccounts(change.user().address(), accounts -> changeHash(accounts, change)));
    }

    private void recordAddition(Addition addition, boolean predatesRegistry) {
        User user = addition.user();
        User formerUser = addition.formerUser();
        Optional<Assignment> identifiedAccount = Optional.ofNullable(formerUser)
                .flatMap(former -> readAccounts(former.address())
                        .findAccount(former)
                        .filter(account -> !account.getMailbox().equals(createDeferralKey(former.address()))));
        if (formerUser != null && identifiedAccount.isEmpty()) {
            deferAddition(user, readAccounts(formerUser.address()).getLastChangeEpoch());
        }
        Optional<Assignment> formerAccount = identifiedAccount
                // After a removal that this node has missed, another hash is another user's.
                .filter(account -> !addition.isRespelled()
                || account.getRemovalEpoch() == user.position().getEpoch()
                || (user.hasCredentialOf(account) && !account.getIsSuperseded()));
        Optional<String> renamedMailbox = formerAccount.map(Assignment::getMailbox);
        AddressAccounts newAccounts = updateAccounts(user.address(), accounts -> {
            boolean isDeferredRename = renamedMailbox.isPresent()
                    && accounts.getLastAccount().getMailbox().equals(createDeferralKey(user.address()));
            if (!isDeferredRename && !user.position().includesChange(accounts.getLastChangeEpoch())) {
                return;
            }
            if (renamedMailbox.isPresent() && (accounts.history().isEmpty() || accounts.isRemoved())) {
                continueAccount(accounts, user, renamedMailbox.get());
            } else if (!accounts.history().isEmpty()) {
                admitUser(accounts, user, null);
            } else if (registry.countMessages(user.address()) == 0) {
                accounts.startAccount(user, user.address());
            } else if (predatesRegistry) {
                accounts.startAccount(user, createKey(accounts, user));
            }
        });
        if (formerUser != null) {
            updateAccounts(
                    formerUser.address(),
                    accounts -> accounts.updateRemovedAccounts(
                            account -> account.getRemovalEpoch()
                                            == user.position().getEpoch()
                                    || (!account.getIsSuperseded() && formerAccount.equals(Optional.of(account))),
                            account -> account.setIsSuperseded(true).setNewAddress(user.address())));
        }
        newAccounts
                .findAccount(user)
                .map(Assignment::getMailbox)
                .filter(mailbox -> !mailbox.equals(user.address()))
                .ifPresent(mailbox -> LoggerFactory.getLogger(FileAccounts.class)
                        .info("The added user address={} has mailbox={}", user.address(), mailbox));
    }

    /**
     * Leaves a rename to the nodes whose version includes {@code changeEpoch}, because this one cannot identify the
     * account. Until one of them records it, an ended account makes lookups of the new address fail temporarily.
     */
    private void deferAddition(User user, long changeEpoch) {
        updateAccounts(user.address(), accounts -> {
            if (!user.position().includesChange(changeEpoch)
                    && user.position().includesChange(accounts.getLastChangeEpoch())
                    && (accounts.history().isEmpty()
                            ? registry.countMessages(user.address()) == 0
                            : accounts.isRemoved())) {
                accounts.history().add(createPlaceholder(user.address(), changeEpoch));
            }
        });
    }

    private static Assignment createPlaceholder(String address, long removalEpoch) {
        return Assignment.newBuilder()
                .setMailbox(createDeferralKey(address))
                .setRemovalEpoch(removalEpoch)
                .setIsSuperseded(true)
                .build();
    }

    private static String createDeferralKey(String address) {
        return AccountRegistry.createMailboxKey(address, "deferred");
    }

    /**
     * A removal also applies if it is unordered with the start of the account: otherwise the next user got the mail.
     */
    private void removeUser(AddressAccounts accounts, User user, VersionPosition position) {
        if (isRemovedByEarlierRelease(accounts, user)) {
            return;
        }
        admitUser(accounts, user, null);
        long startEpoch = accounts.getLastAccount().getStartEpoch();
        if (!accounts.isRemoved()
                && !position.graph.isOrdered(position.getEpoch(), startEpoch)
                && (position.includesChange(startEpoch) || accounts.isCurrentUser(user))) {
            accounts.endAccount(user.computeCredential(), position.getEpoch());
        }
    }

    /** The accounts of an earlier release have no start epoch, so only the hash shows that one is a successor. */
    private static boolean isRemovedByEarlierRelease(AddressAccounts accounts, User user) {
        List<Assignment> history = accounts.history();
        return history.size() > 1
                && !accounts.isRemoved()
                && history.getLast().getStartEpoch() == 0
                && !user.hasCredentialOf(history.getLast())
                && history.get(history.size() - 2).getRemovalEpoch() != 0
                && user.hasCredentialOf(history.get(history.size() - 2));
    }

    /**
     * The first new password after an attach or detach may be another person's. It starts an account with the same
     * mailbox, so that nodes with an outdated file do not open that mailbox for an earlier password.
     */
    private void changeHash(AddressAccounts accounts, HashChange change) {
        User user = change.user();
        User previousUser = change.previousUser();
        admitUser(accounts, previousUser, null);
        admitUser(accounts, user, previousUser);
        Assignment account = accounts.getLastAccount();
        if (accounts.isRemoved()
                && user.position().getEpoch() > account.getRemovalEpoch()
                && isRemovalObsolete(account, user.position())) {
            // This node has missed the removal, so the new hash may be that of the address's next user.
            accounts.updateRemovedAccounts(
                    removed -> removed.getRemovalEpoch() == account.getRemovalEpoch(),
                    removed -> removed.setHashChangeEpoch(user.position().getEpoch()));
        }
        if (accounts.isReassigned()
                && previousUser.position().includesChange(account.getStartEpoch())
                && !user.passwordHash().isEmpty()
                && !user.hasCredentialOf(account)
                && (previousUser.passwordHash().isEmpty() || previousUser.hasCredentialOf(account))) {
            long epoch = user.position().getEpoch();
            accounts.endAccount(ByteString.EMPTY, epoch);
            accounts.updateRemovedAccounts(
                    removed -> removed.getRemovalEpoch() == epoch, removed -> removed.setIsSuperseded(true));
            accounts.startAccount(user, account.getMailbox());
        }
    }

    /**
     * Makes {@code user} the current user of its address, if its version includes the address's last change. The last
     * hash of a removed account restores that account. Any other line continues the current account, or starts one.
     */
    private void admitUser(AddressAccounts accounts, User user, @Nullable User previousUser) {
        VersionPosition position = user.position();
        if (!position.includesChange(accounts.getLastChangeEpoch())) {
            return;
        }
        Assignment last = accounts.getLastAccount();
        Optional<String> restoredMailbox = accounts.findLastAccount(user::hasCredentialOf)
                .filter(account -> account.getRemovalEpoch() != 0)
                .flatMap(account -> findRestoredMailbox(account, user));
        if (accounts.isRemoved()) {
            if (position.getEpoch() != last.getRemovalEpoch()) {
                restoredMailbox
                        .or(() -> Optional.of(last.getMailbox()).filter(_ -> isRemovalObsolete(last, position)))
                        .ifPresentOrElse(
                                mailbox -> continueAccount(accounts, user, mailbox),
                                () -> startAccount(accounts, user, createKey(accounts, user)));
            }
        } else if (restoredMailbox.isPresent()) {
            accounts.endAccount(
                    previousUser == null ? last.getCredential() : previousUser.computeCredential(),
                    position.getEpoch());
            continueAccount(accounts, user, restoredMailbox.get());
        } else if (previousUser != null) {
            supersedeAccounts(accounts, user);
        }
    }

    /**
     * Whether the removal came from a version that no other node recorded, and that may precede the account's start.
     * False for a {@code position} that includes a hash change that was recorded after the removal.
     */
    private static boolean isRemovalObsolete(Assignment account, VersionPosition position) {
        VersionGraph graph = position.graph;
        return (account.getHashChangeEpoch() == 0 || !position.includesChange(account.getHashChangeEpoch()))
                && graph.findVersion(account.getStartEpoch()).isPresent()
                && graph.findVersion(account.getRemovalEpoch()).isPresent()
                && position.includesChange(account.getStartEpoch())
                && !graph.isOrdered(account.getStartEpoch(), account.getRemovalEpoch());
    }

    /** A renamed account is not restored while it has a user at another address: an equal hash is then a shared one. */
    private Optional<String> findRestoredMailbox(Assignment account, User user) {
        Assignment successor = account;
        Set<String> visitedAddresses = new HashSet<>(Set.of(user.address()));
        while (!successor.getNewAddress().isEmpty() && visitedAddresses.add(successor.getNewAddress())) {
            successor = readAccounts(successor.getNewAddress()).findSuccessor(successor);
        }
        return successor.getRemovalEpoch() == 0
                ? Optional.empty()
                : Optional.of((user.hasCredentialOf(successor) ? successor : account).getMailbox());
    }

    /** Gives the address the mailbox of a renamed or restored account. */
    private void continueAccount(AddressAccounts accounts, User user, String mailbox) {
        registry.raiseUidValidity(
                mailbox, accounts.history().stream().map(Assignment::getMailbox).toList());
        startAccount(accounts, user, mailbox);
    }

    private static void startAccount(AddressAccounts accounts, User user, String mailbox) {
        supersedeAccounts(accounts, user);
        accounts.startAccount(user, mailbox);
    }

    /** A hash restores an account at most once. */
    private static void supersedeAccounts(AddressAccounts accounts, User user) {
        accounts.updateRemovedAccounts(
                user::hasCredentialOf, account -> account.clearCredential().setIsSuperseded(true));
    }

    private Optional<Assignment> findRemovedAccount(User user) {
        return hasDefaultMailbox(user.address())
                ? Optional.empty()
                : readAccounts(user.address())
                        .findLastAccount(account -> account.getRemovalEpoch() != 0 && user.hasCredentialOf(account));
    }

    private User findLatestUser(User user) {
        return new User(
                user.address(), user.passwordHash(), new FileVersions(registry).findLatestPosition(user.position()));
    }

    private AddressAccounts readAccounts(String address) {
        return updateAccounts(address, _ -> {});
    }

    /**
     * A history that a double loss has removed appears as a placeholder that no version includes, until an attach or
     * detach.
     */
    private AddressAccounts updateAccounts(String address, Consumer<AddressAccounts> change) {
        boolean isListed = registry.recordedNames.containsName(address);
        List<Assignment> view = new ArrayList<>();
        registry.updateHistory(address, history -> {
            List<Assignment> initialView = history.isEmpty()
                            && isListed
                            && registry.getRegister(address).readLossGeneration() > 0
                    ? List.of(createPlaceholder(address, Long.MAX_VALUE))
                    : history;
            view.clear();
            view.addAll(initialView);
            assignOlderMail(address, view);
            change.accept(new AddressAccounts(address, view));
            if (!view.equals(initialView)) {
                history.clear();
                history.addAll(view);
            }
        });
        return new AddressAccounts(address, view);
    }

    /** Ends {@link #deferOlderMail} if a node served the version with that user before the registry existed. */
    private void assignOlderMail(String address, List<Assignment> history) {
        if (history.size() == 1
                && history.getFirst().getRemovalEpoch() == Long.MAX_VALUE
                && registry.readRoot().getFileVersionsList().stream()
                        .anyMatch(version -> version.getPredatesRegistry()
                                && version.getEpoch() == history.getFirst().getStartEpoch())) {
            history.set(0, Assignment.newBuilder().setMailbox(address).build());
        }
    }

    private static String createKey(AddressAccounts accounts, User user) {
        return AccountRegistry.createMailboxKey(
                user.address(), accounts.getLastAccount().getRemovalEpoch() + " " + user.passwordHash());
    }
}

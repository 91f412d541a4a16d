package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.DirectoryEntry;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * Assigns mailboxes to the lines of a user file that have no id. A mailbox is bound to one password hash of its
 * address. Only the operator binds it to another one; what nodes report can only make a line wait or end its account. A
 * late or repeated report therefore gives nobody another user's mail. Methods block. Thread-safe.
 *
 * @param isWritable whether all nodes read {@code FormatVersions.ACCOUNT_IDS}; until then lookups write nothing
 */
public record FileAccounts(AccountRegistry registry, BooleanSupplier isWritable) {
    private static final int BATCH_SIZE = 4096;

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

    /** Like the negation of {@link #hasDefaultMailbox}, as of the last read of the registry. */
    public boolean isListed(String address) {
        return registry.recordedNames.containsName(address);
    }

    /** Runs {@code action} concurrently for all {@code users}. */
    public static void forEachUser(Stream<DirectoryEntry> users, Consumer<DirectoryEntry> action) {
        users.gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(batch -> AccountRegistry.runConcurrently(batch, action));
    }

    /** Like {@link #forEachUser}, for an {@code action} that lookups of these addresses must see. */
    public void updateUsers(Stream<DirectoryEntry> users, Consumer<DirectoryEntry> action) {
        users.gather(Gatherers.windowFixed(BATCH_SIZE)).forEach(batch -> {
            registry.recordedNames.addNames(
                    batch.stream().map(DirectoryEntry::getAddress).toList());
            AccountRegistry.runConcurrently(batch, action);
        });
    }

    /**
     * Returns the mailbox of a line that this node has recorded with the version {@code epoch}, or throws
     * {@link UnknownAccountException}.
     */
    public String resolveMailbox(DirectoryEntry user, long epoch) {
        String address = user.getAddress();
        boolean isListed = isListed(address);
        List<Assignment> history = registry.updateHistory(address, current -> {
            if (!current.isEmpty() && isWritable.getAsBoolean()) {
                bindAccount(current, user, epoch);
            }
        });
        if (history.isEmpty()) {
            if (isListed && registry.getRegister(address).readLossGeneration() > 0) {
                throw new UnknownAccountException(address, "");
            }
            return address;
        }
        Assignment last = history.getLast();
        if (last.getRemovalEpoch() == 0 && !last.getIsWaiting()) {
            if (last.hasOwnerFingerprint()) {
                if (hasFingerprint(last, user)) {
                    return last.getMailbox();
                }
            } else if (includesAccount(history, user, epoch)) {
                return findUnboundMailbox(history, user);
            }
        }
        throw new UnknownAccountException(
                address,
                findFormerAccount(history, user)
                        .filter(_ -> last.getRemovalEpoch() != 0)
                        .or(() -> Optional.of(last).filter(account -> !isPlaceholder(account, address)))
                        .map(Assignment::getMailbox)
                        .orElse(""));
    }

    /** Binds {@code mailbox} to the hash of {@code user}, unless a newer version than {@code epoch} has changed it. */
    public void attachMailbox(DirectoryEntry user, long epoch, String mailbox) {
        if (!isWritable.getAsBoolean()) {
            throw new IllegalArgumentException(
                    "the mailbox of a user file's user can change once all nodes are upgraded");
        }
        FileVersions versions = FileVersions.readVersions(registry);
        long latestEpoch = versions.findLatestEpoch(epoch);
        registry.recordedNames.addNames(List.of(user.getAddress()));
        registry.updateHistory(user.getAddress(), history -> {
            Assignment last = getLastAssignment(history, user);
            if (last.getRemovalEpoch() == 0 && versions.precedes(latestEpoch, last.getStartEpoch())) {
                throw new IllegalArgumentException(
                        "address=%s has a newer line than this node's user file; update the file, or use another node"
                                .formatted(user.getAddress()));
            }
            if (last.getRemovalEpoch() == 0 && last.getMailbox().equals(mailbox)) {
                history.removeLast();
            }
            history.add(createAccount(user, mailbox, latestEpoch));
        });
    }

    /**
     * Records that the version {@code epoch} no longer has the line {@code user} of the version {@code previousEpoch}.
     * If {@code isRemoval}, the account ends; otherwise the address has another line without an id, which must wait.
     */
    public void endLine(DirectoryEntry user, long previousEpoch, long epoch, FileVersions versions, boolean isRemoval) {
        registry.updateHistory(user.getAddress(), history -> {
            String idMailbox = user.getIdMailbox();
            if (history.isEmpty() && !idMailbox.isEmpty()) {
                history.add(Assignment.newBuilder().setMailbox(idMailbox).build());
            }
            Assignment last = getLastAssignment(history, user);
            long changeEpoch = getChangeEpoch(history);
            if (changeEpoch == epoch || versions.precedes(epoch, changeEpoch)) {
                return;
            }
            // Otherwise the current account may be that of a successor which this node has missed.
            boolean hasSeenAccount = changeEpoch <= 0 || versions.includesChange(previousEpoch, changeEpoch);
            if (idMailbox.isEmpty()) {
                boolean isOwner = last.hasOwnerFingerprint()
                        ? hasFingerprint(last, user)
                        : hasSeenAccount || hasCredential(last, user);
                if (last.getRemovalEpoch() != 0 || !(isOwner || (last.getIsWaiting() && hasSeenAccount))) {
                    return;
                }
            } else if (last.getRemovalEpoch() != 0 || !last.getMailbox().equals(idMailbox)) {
                if (last.getRemovalEpoch() == 0 && !hasSeenAccount) {
                    return;
                }
                history.add(Assignment.newBuilder().setMailbox(idMailbox).build());
            }
            Assignment.Builder ended = history.removeLast().toBuilder();
            history.add((isRemoval
                            ? ended.setRemovalEpoch(epoch).setCredential(computeCredential(user))
                            : ended.setIsWaiting(true).setStartEpoch(epoch))
                    .build());
        });
    }

    /** Makes a line wait whose hash is not the {@link FirstHashes first} of its address, unless that was decided. */
    public void reportChangedHash(DirectoryEntry user) {
        registry.updateHistory(user.getAddress(), history -> {
            Assignment last = getLastAssignment(history, user);
            if (last.getRemovalEpoch() == 0 && !last.hasOwnerFingerprint() && !hasCredential(last, user)) {
                history.set(
                        history.size() - 1, last.toBuilder().setIsWaiting(true).build());
            }
        });
    }

    /** Makes a line at an unused address wait, because it may be the user of {@code candidateMailbox}. */
    public void reportPossibleOwner(DirectoryEntry user, long epoch, String candidateMailbox) {
        registry.updateHistory(user.getAddress(), history -> {
            if (!AccountRegistry.hasCurrentAssignment(history)) {
                history.add(createAccount(user, candidateMailbox, epoch).toBuilder()
                        .setIsWaiting(true)
                        .build());
            }
        });
    }

    /** Whether the last recorded account of the address of {@code user} has had its hash. */
    public boolean hasLastHash(DirectoryEntry user) {
        return isListed(user.getAddress())
                && registry.updateHistory(user.getAddress(), _ -> {}).reversed().stream()
                        .limit(1)
                        .anyMatch(account -> hasCredential(account, user) || hasFingerprint(account, user));
    }

    /** Whether users may have been removed before the registry existed. {@code isKnown} records that they may. */
    public boolean hasUnrecordedRemovals(boolean isKnown) {
        return registry.updateRoot(root -> root.setHasUnrecordedRemovals(isKnown || root.getHasUnrecordedRemovals()))
                .getHasUnrecordedRemovals();
    }

    /** Makes an added line wait if its address has no history but mail, which may be that of a removed user. */
    public void checkOlderMail(DirectoryEntry user, long epoch) {
        String address = user.getAddress();
        registry.updateHistory(address, history -> {
            if (history.isEmpty()) {
                boolean hasMail = registry.hasUserData(address);
                if (hasMail) {
                    registry.recordedNames.addNames(List.of(address));
                }
                history.add(createAccount(user, address, epoch).toBuilder()
                        .setIsWaiting(hasMail)
                        .build());
            }
        });
    }

    /**
     * Gives the successor of a removed user an empty mailbox, and binds an account that has no hash yet because an
     * earlier release, LDAP or a restore has recorded it.
     */
    private void bindAccount(List<Assignment> history, DirectoryEntry user, long epoch) {
        Assignment last = history.getLast();
        if (last.getRemovalEpoch() != 0) {
            if (!isPlaceholder(last, user.getAddress())
                    && findFormerAccount(history, user).isEmpty()
                    && epoch != last.getRemovalEpoch()
                    && FileVersions.readVersions(registry).includesChange(epoch, last.getRemovalEpoch())) {
                String seed = last.getRemovalEpoch() + " " + user.getPasswordHash();
                history.add(createAccount(user, AccountRegistry.createMailboxKey(user.getAddress(), seed), epoch));
            }
        } else if (!last.hasOwnerFingerprint() && !last.getIsWaiting()) {
            String mailbox = findUnboundMailbox(history, user);
            if (!includesAccount(history, user, epoch)) {
                history.set(
                        history.size() - 1, last.toBuilder().setIsWaiting(true).build());
            } else if (mailbox.equals(last.getMailbox())) {
                history.set(
                        history.size() - 1,
                        last.toBuilder()
                                .setOwnerFingerprint(computeFingerprint(user.getPasswordHash()))
                                .build());
            } else {
                history.add(createAccount(user, mailbox, epoch));
            }
        }
    }

    /** Whether the line {@code user} of the version {@code epoch} is not older than the current, unbound account. */
    private boolean includesAccount(List<Assignment> history, DirectoryEntry user, long epoch) {
        long changeEpoch = getChangeEpoch(history);
        return changeEpoch <= 0
                || hasCredential(history.getLast(), user)
                || FileVersions.readVersions(registry).includesChange(epoch, changeEpoch);
    }

    /** Earlier releases gave a line with the last hash of a removed account that mailbox, without a record. */
    private static String findUnboundMailbox(List<Assignment> history, DirectoryEntry user) {
        return history.reversed().stream()
                .filter(account -> account.getRemovalEpoch() != 0 || account.equals(history.getLast()))
                .filter(account -> !account.getIsSuperseded() && hasCredential(account, user))
                .findFirst()
                .orElse(history.getLast())
                .getMailbox();
    }

    /** Returns the last account that had the hash of {@code user}, or like it had none. */
    private static Optional<Assignment> findFormerAccount(List<Assignment> history, DirectoryEntry user) {
        return history.reversed().stream()
                .filter(account -> !isPlaceholder(account, user.getAddress()))
                .filter(account -> user.getPasswordHash().isEmpty()
                        || hasCredential(account, user)
                        || hasFingerprint(account, user))
                .findFirst();
    }

    /** Returns the epoch of the last change. An account without a recorded start began with the last removal. */
    private static long getChangeEpoch(List<Assignment> history) {
        return history.reversed().stream()
                .mapToLong(
                        account -> account.getRemovalEpoch() != 0 ? account.getRemovalEpoch() : account.getStartEpoch())
                .filter(epoch -> epoch != 0)
                .findFirst()
                .orElse(0);
    }

    /** An empty {@code history} gets the implicit assignment of the mailbox that is named after the address. */
    private static Assignment getLastAssignment(List<Assignment> history, DirectoryEntry user) {
        if (history.isEmpty()) {
            history.add(Assignment.newBuilder().setMailbox(user.getAddress()).build());
        }
        return history.getLast();
    }

    /** Whether an earlier release has recorded {@code account} to make the address wait. */
    private static boolean isPlaceholder(Assignment account, String address) {
        return account.getMailbox().equals(AccountRegistry.createMailboxKey(address, "deferred"));
    }

    private static Assignment createAccount(DirectoryEntry user, String mailbox, long epoch) {
        return Assignment.newBuilder()
                .setMailbox(mailbox)
                .setCredential(computeCredential(user))
                .setOwnerFingerprint(computeFingerprint(user.getPasswordHash()))
                .setStartEpoch(epoch)
                .build();
    }

    private static ByteString computeCredential(DirectoryEntry user) {
        String hash = user.getPasswordHash();
        return hash.isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(DigestUtils.sha256(hash));
    }

    private static boolean hasFingerprint(Assignment account, DirectoryEntry user) {
        return account.hasOwnerFingerprint()
                && account.getOwnerFingerprint() == computeFingerprint(user.getPasswordHash());
    }

    private static boolean hasCredential(Assignment account, DirectoryEntry user) {
        return !user.getPasswordHash().isEmpty()
                && (account.getCredential().equals(computeCredential(user))
                        || account.getCredential()
                                .equals(encodeFingerprint(computeFingerprint(user.getPasswordHash()))));
    }
}

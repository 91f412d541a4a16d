package io.stageflow.mail.registry;

import static io.stageflow.mail.registry.AccountRegistry.hasCurrentAssignment;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.RegistryRoot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns mailboxes to LDAP entries, by the id that the server gave each entry. Thread-safe. */
public final class LdapAccounts {
    /**
     * An entry. A time is 0 if the server does not report it.
     *
     * @param addresses every address under which the entry's mail may be stored; a new mailbox is named after the first
     */
    public record User(String entryId, List<String> addresses, long createdEpochMillis, long modifiedEpochMillis) {}

    private record CachedMailbox(String entryId, List<String> addresses, String mailbox) {}

    static final String ENTRY_PREFIX = "Id:";
    private static final int CACHE_SLOT_COUNT = 1 << 15;

    /** LDAP servers truncate times to seconds. */
    private static final long TIMESTAMP_RESOLUTION_MILLIS = 1000;

    private final AccountRegistry registry;
    private final List<String> serverUrls;
    private final Predicate<String> entryExists;
    private final LdapIdSample idSample;
    private final AtomicReferenceArray<@Nullable CachedMailbox> cache = new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

    /** {@code entryExists} takes an entry's id, and throws unless the directory's answer is certain. */
    public LdapAccounts(AccountRegistry registry, List<String> referralUrls, Predicate<String> entryExists) {
        this.entryExists = entryExists;
        this.idSample = new LdapIdSample(registry, entryExists);
        this.registry = registry;
        this.serverUrls = Stream.concat(Stream.of(""), referralUrls.stream()).toList();
    }

    /**
     * Does not block. Only {@link #attachMailbox} changes an entry's mailbox, and it disables caching of that entry.
     */
    public @Nullable String findCachedMailbox(User user) {
        CachedMailbox cached = cache.get(getSlotIndex(user));
        return cached != null
                        && cached.entryId().equals(user.entryId())
                        && cached.addresses().equals(user.addresses())
                        && !mayBeReattached(user)
                ? cached.mailbox()
                : null;
    }

    public String resolveMailbox(User user) {
        Register register = registry.getRegister(getRegisterName(user));
        ByteString value = mayBeReattached(user) ? ByteString.EMPTY : register.readStaleValue();
        if (value.isEmpty()) {
            value = register.updateValue(
                    current -> current.isEmpty() ? ByteString.copyFromUtf8(assignMailbox(user)) : current);
        }
        String mailbox = value.toStringUtf8();
        user.addresses().forEach(address -> recordAddress(user, address, mailbox));
        idSample.offerId(user.entryId());
        cache.set(getSlotIndex(user), new CachedMailbox(user.entryId(), user.addresses(), mailbox));
        return mailbox;
    }

    public void attachMailbox(User user, String mailbox) {
        registry.recordedNames.addNames(List.of(getRegisterName(user)));
        registry.updateHistory(user.addresses().getFirst(), history -> history.add(createAssignment(user, mailbox)));
        registry.getRegister(getRegisterName(user)).updateValue(_ -> ByteString.copyFromUtf8(mailbox));
    }

    /** Whether another entry is the last recorded user of an address that {@code user} had before. */
    public boolean hasLostAddress(User user) {
        return user.addresses().stream()
                .map(this::readHistory)
                .anyMatch(history -> findMailbox(history, user).isPresent()
                        && endsWithEntry(history)
                        && !history.getLast().getEntryId().equals(user.entryId()));
    }

    public void maintainIdSample() {
        idSample.maintainSample();
    }

    /**
     * Ends the wait after the directory's ids have changed. With {@code areSameUsers}, a scan gives each entry the
     * mailbox of the entry that it replaces; otherwise the entries get empty ones.
     */
    public void acceptNewIds(boolean areSameUsers) {
        idSample.acceptNewIds(areSameUsers);
        if (areSameUsers) {
            registry.updateRoot(RegistryRoot.Builder::clearLdapScannedUrls);
        }
    }

    /** Whether a scan has read all of this node's servers. */
    public boolean isScanComplete() {
        return readRoot().getLdapScannedUrlsList().containsAll(serverUrls);
    }

    /** Returns whether this node should scan the directory now. Concurrent scans are harmless. */
    public boolean tryAcquireScanLease() {
        return registry.scanLease.tryAcquireLease();
    }

    /** Binds the mail that is stored under the addresses of {@code users} to their entries, and renews the lease. */
    public void recordScannedUsers(List<User> users) {
        boolean isRenumbered = idSample.readRenumberingEpochMillis() != 0;
        AccountRegistry.runConcurrently(users, user -> {
            try {
                if (findAddressWithMail(user).isPresent()
                        || (isRenumbered && findPredecessorMailbox(user).isPresent())) {
                    resolveMailbox(user);
                }
            } catch (UnknownAccountException _) {
                // The entry waits for the operator, and each lookup reports that.
            }
        });
        registry.scanLease.renewLease();
    }

    public void completeScan() {
        registry.updateRoot(root -> {
            root.setIsLdapScanComplete(true).clearLdapScanLeaseEpochMillis();
            serverUrls.stream()
                    .filter(url -> !root.getLdapScannedUrlsList().contains(url))
                    .forEach(root::addLdapScannedUrls);
        });
    }

    /**
     * Adds {@code user} to the history of its first address, or of another one that a different entry had. Until the
     * scan ends, another entry may own the mail there.
     */
    private void recordAddress(User user, String address, String mailbox) {
        if (AccountRegistry.getFirstAddress(mailbox).equals(address)) {
            return;
        }
        List<Assignment> knownHistory =
                AccountRegistry.decodeHistory(registry.getRegister(address).readStaleValue());
        if ((address.equals(user.addresses().getFirst()) || endsWithEntry(knownHistory))
                && findMailbox(knownHistory, user).isEmpty()
                && isScanComplete()) {
            registry.updateHistory(address, history -> {
                if (findMailbox(history, user).isEmpty()) {
                    history.add(createAssignment(user, mailbox));
                }
            });
        }
    }

    static boolean endsWithEntry(List<Assignment> history) {
        return !history.isEmpty() && !history.getLast().getEntryId().isEmpty();
    }

    private List<Assignment> readHistory(String address) {
        return AccountRegistry.decodeHistory(registry.getRegister(address).readValue());
    }

    /** Returns the mailbox with mail of a deleted entry that was the last user of an address of {@code user}. */
    private Optional<String> findPredecessorMailbox(User user) {
        return user.addresses().stream()
                .map(this::readHistory)
                .filter(history ->
                        endsWithEntry(history) && findMailbox(history, user).isEmpty())
                .map(List::getLast)
                .filter(last -> registry.hasUserData(last.getMailbox()) && !entryExists.test(last.getEntryId()))
                .map(Assignment::getMailbox)
                .findFirst();
    }

    /** Returns the predecessor's mailbox if only the id is new. Throws if that is in doubt. */
    private Optional<String> findContinuedMailbox(User user) {
        Optional<String> mailbox = findPredecessorMailbox(user);
        if (mailbox.isEmpty()) {
            return mailbox;
        }
        long renumberingMillis = idSample.readRenumberingEpochMillis();
        if (user.createdEpochMillis() <= renumberingMillis && renumberingMillis != 0) {
            if (user.modifiedEpochMillis() != 0 && user.modifiedEpochMillis() <= renumberingMillis) {
                return mailbox;
            }
            throw UnknownAccountException.createForEntry(
                    user.addresses().getFirst(), mailbox.get(), "it was modified after the ids changed");
        }
        if (idSample.haveIdsChanged()) {
            throw UnknownAccountException.createForEntry(
                    user.addresses().getFirst(),
                    mailbox.get(),
                    "most known ids have disappeared ('directory accept-ids' decides for all entries)");
        }
        return Optional.empty();
    }

    private String assignMailbox(User user) {
        Optional<String> continuedMailbox = findContinuedMailbox(user);
        if (continuedMailbox.isPresent()) {
            registry.updateHistory(user.addresses().getFirst(), history -> {
                if (findMailbox(history, user).isEmpty()) {
                    history.add(createAssignment(user, continuedMailbox.get()));
                }
            });
            return continuedMailbox.get();
        }
        boolean mayOwnStoredMail = mayOwnStoredMail(user);
        String address = mayOwnStoredMail && user.addresses().size() > 1
                ? findAddressWithMail(user).orElse(user.addresses().getFirst())
                : user.addresses().getFirst();
        String ownMailbox = AccountRegistry.createMailboxKey(address, user.entryId());
        // Such mail outlasts an assignment that a double loss has removed.
        boolean hasOwnMail = mayOwnStoredMail
                && registry.getRegister(address).readLossGeneration() > 0
                && registry.hasUserData(ownMailbox);
        List<Assignment> newHistory = registry.updateHistory(address, history -> {
            if (findMailbox(history, user).isEmpty()) {
                history.add(createAssignment(
                        user,
                        findUnownedMailbox(address, history)
                                .filter(mailbox ->
                                        mayOwnStoredMail || (history.isEmpty() && !registry.hasUserData(mailbox)))
                                .filter(_ -> !hasOwnMail)
                                .orElse(ownMailbox)));
            }
        });
        return findMailbox(newHistory, user).orElseThrow();
    }

    /**
     * Mail that no entry owns goes only to an entry that existed before the registry was used with LDAP. If the scan
     * has found none for that entry, it also must not have changed since: it may have got a former user's address.
     */
    private boolean mayOwnStoredMail(User user) {
        long startEpochMillis = readRoot().getLdapStartEpochMillis();
        return user.createdEpochMillis() <= startEpochMillis
                && (!isScanComplete()
                        || (user.modifiedEpochMillis() != 0
                                && user.modifiedEpochMillis() + TIMESTAMP_RESOLUTION_MILLIS <= startEpochMillis));
    }

    /** Returns the first address of {@code user} whose mailbox is the user's, or has mail and no entry. */
    private Optional<String> findAddressWithMail(User user) {
        return user.addresses().stream()
                .filter(address -> {
                    List<Assignment> history = registry.updateHistory(address, _ -> {});
                    return findMailbox(history, user).isPresent()
                            || findUnownedMailbox(address, history)
                                    .filter(mailbox -> registry.hasUserData(mailbox))
                                    .isPresent();
                })
                .findFirst();
    }

    /** Returns the mailbox that {@code address} had with the user file, unless that user was removed. */
    static Optional<String> findUnownedMailbox(String address, List<Assignment> history) {
        return history.isEmpty()
                ? Optional.of(address)
                : Optional.of(history.getLast())
                        .filter(last -> hasCurrentAssignment(history)
                                && last.getEntryId().isEmpty())
                        .map(Assignment::getMailbox);
    }

    /** The first call in a cluster records the start time. */
    private RegistryRoot readRoot() {
        return registry.updateRoot(root -> {
            if (root.getLdapStartEpochMillis() == 0) {
                root.setLdapStartEpochMillis(System.currentTimeMillis());
            }
        });
    }

    private boolean mayBeReattached(User user) {
        return registry.recordedNames.mayContainName(getRegisterName(user));
    }

    private static Optional<String> findMailbox(List<Assignment> history, User user) {
        return history.reversed().stream()
                .filter(assignment -> assignment.getEntryId().equals(user.entryId()))
                .map(Assignment::getMailbox)
                .findFirst();
    }

    private static Assignment createAssignment(User user, String mailbox) {
        return Assignment.newBuilder()
                .setMailbox(mailbox)
                .setEntryId(user.entryId())
                .build();
    }

    private static String getRegisterName(User user) {
        return getRegisterName(user.entryId());
    }

    public static String getRegisterName(String entryId) {
        return ENTRY_PREFIX + entryId;
    }

    private static int getSlotIndex(User user) {
        return Math.floorMod(user.entryId().hashCode(), CACHE_SLOT_COUNT);
    }
}

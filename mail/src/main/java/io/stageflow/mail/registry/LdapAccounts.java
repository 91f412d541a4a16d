package io.stageflow.mail.registry;

import static io.stageflow.mail.registry.AccountRegistry.hasCurrentAssignment;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.RegistryRoot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Assigns mailboxes to LDAP entries, by the id that the server gave each entry. Thread-safe. */
public final class LdapAccounts {
    /** An entry; {@code createdEpochMillis} is 0 if the server does not report it. */
    public record User(String entryId, String address, long createdEpochMillis) {}

    private record CachedMailbox(String entryId, String mailbox) {}

    static final String ENTRY_PREFIX = "Id:";
    private static final int CACHE_SLOT_COUNT = 1 << 15;
    private static final long SCAN_LEASE_MILLIS = Duration.ofMinutes(1).toMillis();

    private final AccountRegistry registry;
    private final AtomicReferenceArray<@Nullable CachedMailbox> cache = new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

    public LdapAccounts(AccountRegistry registry) {
        this.registry = registry;
    }

    /**
     * Does not block. Only {@link #attachMailbox} changes an entry's mailbox, and it disables caching of that entry.
     */
    public @Nullable String findCachedMailbox(User user) {
        CachedMailbox cached = cache.get(getSlotIndex(user));
        return cached != null && cached.entryId().equals(user.entryId()) && !mayBeReattached(user)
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
        cache.set(getSlotIndex(user), new CachedMailbox(user.entryId(), mailbox));
        return mailbox;
    }

    public void attachMailbox(User user, String mailbox) {
        registry.recordedNames.addNames(List.of(getRegisterName(user)));
        registry.updateHistory(user.address(), history -> history.add(createAssignment(user, mailbox)));
        registry.getRegister(getRegisterName(user)).updateValue(_ -> ByteString.copyFromUtf8(mailbox));
    }

    public boolean isScanComplete() {
        return readRoot().getIsLdapScanComplete();
    }

    /** Returns whether this node should scan the directory now. Concurrent scans are harmless. */
    public boolean tryAcquireScanLease() {
        long nowMillis = System.currentTimeMillis();
        RegistryRoot newRoot = registry.updateRoot(root -> {
            if (root.getLdapScanLeaseEpochMillis() < nowMillis) {
                root.setLdapScanLeaseEpochMillis(nowMillis + SCAN_LEASE_MILLIS);
            }
        });
        return newRoot.getLdapScanLeaseEpochMillis() == nowMillis + SCAN_LEASE_MILLIS;
    }

    /** Binds the mail that is stored under the addresses of {@code users} to their entries, and renews the lease. */
    public void recordScannedUsers(List<User> users) {
        AccountRegistry.runConcurrently(users, user -> {
            if (registry.countMessages(user.address()) > 0) {
                resolveMailbox(user);
            }
        });
        registry.updateRoot(root -> root.setLdapScanLeaseEpochMillis(System.currentTimeMillis() + SCAN_LEASE_MILLIS));
    }

    public void completeScan() {
        registry.updateRoot(root -> root.setIsLdapScanComplete(true));
    }

    private String assignMailbox(User user) {
        List<Assignment> newHistory = registry.updateHistory(user.address(), history -> {
            if (findMailbox(history, user).isEmpty()) {
                history.add(createAssignment(user, chooseMailbox(history, user)));
            }
        });
        return findMailbox(newHistory, user).orElseThrow();
    }

    /** Mail that no entry owns goes only to an entry that existed before the registry was used with LDAP. */
    private String chooseMailbox(List<Assignment> history, User user) {
        boolean predatesRegistry = user.createdEpochMillis() <= readRoot().getLdapStartEpochMillis();
        if (history.isEmpty() && (predatesRegistry || registry.countMessages(user.address()) == 0)) {
            return user.address();
        }
        return predatesRegistry
                        && hasCurrentAssignment(history)
                        && history.getLast().getEntryId().isEmpty()
                ? history.getLast().getMailbox()
                : AccountRegistry.createMailboxKey(user.address(), user.entryId());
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
        return ENTRY_PREFIX + user.entryId();
    }

    private static int getSlotIndex(User user) {
        return Math.floorMod(user.entryId().hashCode(), CACHE_SLOT_COUNT);
    }
}

package io.stageflow.mail.registry;

import io.stageflow.mail.proto.RegistryRoot;
import java.time.Duration;

/** While a scan or a restore holds this lease, no node starts a scan of the LDAP entries. Thread-safe. */
final class LdapScanLease {
    private static final long DURATION_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final long MIN_RENEWAL_INTERVAL_MILLIS = 1000;

    private final AccountRegistry registry;
    private volatile long renewalEpochMillis;

    LdapScanLease(AccountRegistry registry) {
        this.registry = registry;
    }

    boolean tryAcquireLease() {
        long nowMillis = System.currentTimeMillis();
        RegistryRoot newRoot = registry.updateRoot(root -> {
            if (root.getLdapScanLeaseEpochMillis() < nowMillis) {
                root.setLdapScanLeaseEpochMillis(nowMillis + DURATION_MILLIS);
            }
        });
        return newRoot.getLdapScanLeaseEpochMillis() == nowMillis + DURATION_MILLIS;
    }

    /** Concurrent callers on all nodes share one write. */
    void renewLease() {
        long nowMillis = System.currentTimeMillis();
        if (Math.abs(nowMillis - renewalEpochMillis) >= MIN_RENEWAL_INTERVAL_MILLIS) {
            registry.updateRoot(root -> {
                if (root.getLdapScanLeaseEpochMillis() < nowMillis + DURATION_MILLIS - MIN_RENEWAL_INTERVAL_MILLIS) {
                    root.setLdapScanLeaseEpochMillis(nowMillis + DURATION_MILLIS);
                }
            });
            renewalEpochMillis = nowMillis;
        }
    }
}

package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.directory.UserDirectory.Account;
import org.junit.jupiter.api.Test;

class QuotaCacheTest {
    private static final Account ACCOUNT =
            new Account("an@a.test", QuotaCache.MIN_FREE_BYTES + 2 * QuotaCache.MIN_CHARGE_BYTES);

    private long nowNanos;
    private final QuotaCache cache = new QuotaCache(() -> nowNanos);

    @Test
    void missesOnceTheEstimateApproachesTheQuota() {
        cache.recordUsage(ACCOUNT.mailbox(), 0);
        assertThat(cache.reserveSpace(ACCOUNT, 0)).isTrue();
        assertThat(cache.reserveSpace(ACCOUNT, 10)).isTrue();
        assertThat(cache.reserveSpace(ACCOUNT, 0)).isFalse();
        cache.recordUsage(ACCOUNT.mailbox(), 0);
        assertThat(cache.reserveSpace(ACCOUNT, 3 * QuotaCache.MIN_CHARGE_BYTES)).isFalse();
    }

    @Test
    void missesForACollidingMailboxALoweredQuotaAndAnOldEntry() {
        cache.recordUsage(ACCOUNT.mailbox(), 0);
        assertThat("c0@a.test").hasSameHashCodeAs(ACCOUNT.mailbox());
        assertThat(cache.reserveSpace(new Account("c0@a.test", ACCOUNT.quotaBytes()), 0))
                .isFalse();
        assertThat(cache.reserveSpace(new Account(ACCOUNT.mailbox(), 1000), 0)).isFalse();
        nowNanos = QuotaCache.MAX_AGE_NANOS;
        assertThat(cache.reserveSpace(ACCOUNT, 0)).isFalse();
    }
}

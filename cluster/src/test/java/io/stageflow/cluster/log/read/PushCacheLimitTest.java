package io.stageflow.cluster.log.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.core.scheduler.Clock;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PushCacheLimitTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void dropsOnlyTheNewEntryAfterItsLimitHasFallen() {
        AtomicLong maxBytes = new AtomicLong(10_000);
        Clock clock = new Clock() {
            @Override
            public long getNanoTime() {
                return 0;
            }

            @Override
            public long getEpochMillis() {
                return 0;
            }
        };
        PushCache cache = new PushCache(clock, maxBytes::get, /* retentionNanos= */ 1);
        ByteString first = ByteString.copyFromUtf8("first");
        ByteString second = ByteString.copyFromUtf8("second");
        cache.addEntry(RecordPush.wrapRecord(first, new byte[5_000]), /* useCount= */ 1);

        maxBytes.set(1_000);
        cache.addEntry(RecordPush.wrapRecord(second, new byte[10]), /* useCount= */ 1);

        assertThat(cache.findEntry(first)).isNotNull();
        assertThat(cache.findEntry(second)).isNull();
    }
}

package io.stageflow.core.graph;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@link Upload#commitTracked}.
 *
 * @param idempotencyKey of the requests with the same source, key and idempotency key within
 *     {@link #IDEMPOTENCY_PERIOD}, only the first is applied
 * @param contentHash tells a repetition from another request that reuses the idempotency key
 * @param formerContentHash also identifies a repetition, whose first request was stored with an earlier hash function
 * @param awaitsResult whether the outcome waits for {@link KeyedState#setResult}
 */
public record TrackingOptions(
        @Nullable String idempotencyKey, long contentHash, long formerContentHash, boolean awaitsResult) {
    public static final Duration IDEMPOTENCY_PERIOD = Duration.ofDays(1);
    public static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

    public TrackingOptions {
        if (idempotencyKey != null
                && (idempotencyKey.isEmpty() || idempotencyKey.length() > MAX_IDEMPOTENCY_KEY_LENGTH)) {
            throw new IllegalArgumentException("an idempotency key needs 1 to %d characters: length=%d"
                    .formatted(MAX_IDEMPOTENCY_KEY_LENGTH, idempotencyKey.length()));
        }
        if (idempotencyKey != null) {
            Graph.checkUnicode(idempotencyKey);
        }
    }

    public TrackingOptions(@Nullable String idempotencyKey, long contentHash, boolean awaitsResult) {
        this(idempotencyKey, contentHash, contentHash, awaitsResult);
    }
}

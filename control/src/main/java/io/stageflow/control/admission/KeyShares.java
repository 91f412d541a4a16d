package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.MAX_KEY_SHARE;
import static io.stageflow.control.ControlSettings.MIN_WINDOW_SIZE;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Finds the keys that get more than their share of the admissions of an interval. Thread-safe, without a lock or an
 * allocation, because it runs for every key of every request.
 */
public final class KeyShares {
    private static final int BUCKET_COUNT = 4096;

    private final AtomicIntegerArray countsByKeyHash = new AtomicIntegerArray(BUCKET_COUNT);
    private volatile int previousTotalCount;

    public boolean exceedsShare(String key) {
        return countsByKeyHash.get(findBucket(key))
                >= Math.max(MIN_WINDOW_SIZE / 4.0, MAX_KEY_SHARE * previousTotalCount);
    }

    public void recordAdmission(String key) {
        countsByKeyHash.incrementAndGet(findBucket(key));
    }

    public void endInterval() {
        int totalCount = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            totalCount += countsByKeyHash.getPlain(bucket);
            countsByKeyHash.setPlain(bucket, 0);
        }
        previousTotalCount = totalCount;
    }

    private static int findBucket(String key) {
        return Math.floorMod(key.hashCode(), BUCKET_COUNT);
    }
}

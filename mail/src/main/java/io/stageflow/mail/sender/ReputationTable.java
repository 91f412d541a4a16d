package io.stageflow.mail.sender;

import io.stageflow.mail.proto.SenderHistory;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Recent score verdicts by key, at 48 bytes or less per entry. Keys with mostly ham have an LRU list of their own, so a
 * storm from new sources cannot evict them. Its caller synchronizes access.
 *
 * <p>A history is one long: the epoch second of the last verdict (32 bits), the ham count (16) and the spam count (16).
 */
final class ReputationTable {
    /** Counts halve at this sum, so about ten spam messages end any good history. */
    private static final int MAX_VERDICT_COUNT = 32;

    private static final long HALF_LIFE_SECONDS = Duration.ofDays(2).toSeconds();
    private static final double MAX_GOOD_SPAM_SHARE = 0.25;
    private static final double MIN_BAD_SPAM_SHARE = 0.65;

    /** The scorer misses some spam, so fewer ham verdicts do not make a sender good. */
    private static final int MIN_GOOD_VERDICT_COUNT = 3;

    private static final int MAX_UNSHARED_KEY_COUNT = 6 * 1024;

    private final int capacityPerList;
    private final int minVerdictCount;
    private final SenderMap goodHistories = new SenderMap();
    private final SenderMap otherHistories = new SenderMap();
    private final LongLinkedOpenHashSet unsharedKeys = new LongLinkedOpenHashSet();

    ReputationTable(int capacityPerList, int minVerdictCount) {
        this.capacityPerList = capacityPerList;
        this.minVerdictCount = minVerdictCount;
    }

    int getSize() {
        return goodHistories.size() + otherHistories.size();
    }

    void prefetchKey(long key) {
        goodHistories.prefetchKey(key);
        otherHistories.prefetchKey(key);
    }

    SenderClass classifyKey(long key, long epochSecond) {
        return classifyHistory(readHistory(key, epochSecond));
    }

    boolean hasVerdicts(long key, long epochSecond) {
        return getVerdictCount(readHistory(key, epochSecond)) > 0;
    }

    SenderHistory describeKey(long key, long epochSecond) {
        return encodeHistory(key, readHistory(key, epochSecond));
    }

    void recordVerdict(long key, boolean isSpam, long epochSecond) {
        long previous = readHistory(key, epochSecond);
        int shift = getVerdictCount(previous) >= MAX_VERDICT_COUNT ? 1 : 0;
        long history = packHistory(
                epochSecond,
                (getHamCount(previous) >> shift) + (isSpam ? 0 : 1),
                (getSpamCount(previous) >> shift) + (isSpam ? 1 : 0));
        // Sharing at each halving repairs lost gossip and informs restarted nodes.
        storeHistory(key, history, shift > 0 || classifyHistory(history) != classifyHistory(previous));
    }

    /**
     * Adopts a partner's history if it has more verdicts, or is newer with at least half as many. Histories are never
     * added together, so one that arrives on several paths counts once.
     */
    void mergeHistory(SenderHistory shared, long epochSecond) {
        long local = readHistory(shared.getKey(), epochSecond);
        long remote = packHistory(
                Integer.toUnsignedLong(shared.getEpochSecond()), shared.getHamCount(), shared.getSpamCount());
        boolean isAdopted = Long.compareUnsigned(remote, local) > 0
                ? 2 * getVerdictCount(remote) >= getVerdictCount(local)
                : getVerdictCount(remote) > 2 * getVerdictCount(local);
        if (isAdopted) {
            SenderClass remoteClass = classifyHistory(decayHistory(remote, epochSecond));
            boolean isTentative = getVerdictCount(local) == 0
                    && (remoteClass == SenderClass.PROBATIONARY || remoteClass == SenderClass.SUSPECTED);
            storeHistory(
                    shared.getKey(),
                    remote,
                    remoteClass != classifyHistory(local) && (!isTentative || hasCapacity(remoteClass, epochSecond)));
        }
    }

    /** Whether a new key of {@code senderClass} evicts no recent history. */
    private boolean hasCapacity(SenderClass senderClass, long epochSecond) {
        Long2LongLinkedOpenHashMap histories =
                senderClass.compareTo(SenderClass.UNKNOWN) > 0 ? goodHistories : otherHistories;
        return histories.size() < capacityPerList
                || epochSecond - getEpochSecond(histories.get(histories.firstLongKey()))
                        >= SenderRegistry.MIN_RETENTION_SECONDS;
    }

    /** Removes and returns at most {@code maxCount} of the histories that partners have not seen. */
    List<SenderHistory> takeUnsharedHistories(int maxCount) {
        List<SenderHistory> histories = new ArrayList<>();
        while (histories.size() < maxCount && !unsharedKeys.isEmpty()) {
            long key = unsharedKeys.removeFirstLong();
            histories.add(encodeHistory(key, getStoredHistory(key)));
        }
        return histories;
    }

    /** Returns each key followed by its history, least recently used first. */
    long[] copyEntries() {
        LongArrayList entries = new LongArrayList(2 * getSize());
        for (Long2LongLinkedOpenHashMap histories : List.of(goodHistories, otherHistories)) {
            histories.long2LongEntrySet().fastForEach(entry -> {
                entries.add(entry.getLongKey());
                entries.add(entry.getLongValue());
            });
        }
        return entries.toLongArray();
    }

    private void storeHistory(long key, long history, boolean needsSharing) {
        boolean isGood = classifyHistory(history).compareTo(SenderClass.UNKNOWN) > 0;
        boolean hasChangedList = (isGood ? otherHistories : goodHistories).remove(key) != 0;
        Long2LongLinkedOpenHashMap histories = isGood ? goodHistories : otherHistories;
        histories.putAndMoveToLast(key, history);
        if (histories.size() > capacityPerList) {
            histories.removeFirstLong();
        }
        if (needsSharing && (isGood || hasChangedList)) {
            unsharedKeys.addAndMoveToFirst(key);
        } else if (needsSharing) {
            unsharedKeys.add(key);
        }
        if (unsharedKeys.size() >= MAX_UNSHARED_KEY_COUNT) {
            unsharedKeys.removeLastLong();
        }
    }

    private long getStoredHistory(long key) {
        long history = goodHistories.get(key);
        return history != 0 ? history : otherHistories.get(key);
    }

    private long readHistory(long key, long epochSecond) {
        return decayHistory(getStoredHistory(key), epochSecond);
    }

    private static long decayHistory(long history, long epochSecond) {
        int shift = Math.clamp((epochSecond - getEpochSecond(history)) / HALF_LIFE_SECONDS, 0, Short.SIZE);
        return packHistory(getEpochSecond(history), getHamCount(history) >> shift, getSpamCount(history) >> shift);
    }

    private SenderClass classifyHistory(long history) {
        int verdictCount = getVerdictCount(history);
        int spamCount = getSpamCount(history);
        if (verdictCount >= minVerdictCount && spamCount <= MAX_GOOD_SPAM_SHARE * verdictCount) {
            return verdictCount >= MIN_GOOD_VERDICT_COUNT ? SenderClass.GOOD : SenderClass.PROBATIONARY;
        }
        if (spamCount == 0 || spamCount < MIN_BAD_SPAM_SHARE * verdictCount) {
            return SenderClass.UNKNOWN;
        }
        // One false positive does not make a spam source.
        return spamCount > minVerdictCount ? SenderClass.SPAM : SenderClass.SUSPECTED;
    }

    static SenderHistory encodeHistory(long key, long history) {
        return SenderHistory.newBuilder()
                .setKey(key)
                .setHamCount(getHamCount(history))
                .setSpamCount(getSpamCount(history))
                .setEpochSecond((int) getEpochSecond(history))
                .build();
    }

    private static long packHistory(long epochSecond, long hamCount, long spamCount) {
        return (epochSecond << Integer.SIZE) | (hamCount << Short.SIZE) | spamCount;
    }

    private static long getEpochSecond(long history) {
        return history >>> Integer.SIZE;
    }

    private static int getHamCount(long history) {
        return (int) history >>> Short.SIZE;
    }

    private static int getSpamCount(long history) {
        return (int) history & 0xffff;
    }

    private static int getVerdictCount(long history) {
        return getHamCount(history) + getSpamCount(history);
    }
}

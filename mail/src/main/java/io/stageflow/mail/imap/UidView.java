package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable mapping between the message sequence numbers of a session and UIDs. Its size grows with the number of
 * gaps, not with the number of messages.
 */
final class UidView {
    private final SequenceSet uids;
    private final long[] firstUids;
    /** The message sequence number of each element of {@code firstUids}. */
    private final long[] firstNumbers;

    private final long messageCount;

    /** What a stored UID exceeds the client's by. */
    private final long uidBase;

    UidView(SequenceSet uids, long uidBase) {
        this.uids = uids;
        this.uidBase = uidBase;
        List<SequenceSet.Range> ranges = uids.listRanges();
        firstUids = ranges.stream().mapToLong(SequenceSet.Range::start).toArray();
        firstNumbers = new long[ranges.size()];
        long count = 0;
        for (int index = 0; index < ranges.size(); index++) {
            firstNumbers[index] = count + 1;
            count += ranges.get(index).end() - ranges.get(index).start();
        }
        messageCount = count;
    }

    SequenceSet copyUids() {
        return uids.copy();
    }

    long getMessageCount() {
        return messageCount;
    }

    long findNumber(long uid) {
        return translateValue(uid, firstUids, firstNumbers);
    }

    /**
     * Returns the UIDs of the messages that {@code text} names, by UID or by sequence number. Numbers without a message
     * are ignored, unless they are sequence numbers and {@code isStrict} is set.
     */
    SequenceSet resolveSet(String text, boolean isUidSet, boolean isStrict) {
        long last = isUidSet && messageCount > 0 ? findUid(messageCount) - uidBase : messageCount;
        SequenceSet selected = new SequenceSet();
        for (String element : text.split(",", -1)) {
            long[] bounds = Stream.of(element.split(":", 2))
                    .mapToLong(bound -> bound.equals("*") ? last : parsePositive(bound))
                    .sorted()
                    .toArray();
            long low = bounds[0];
            long high = bounds[bounds.length - 1];
            if (isUidSet) {
                selected.addRange(uidBase + low, uidBase + high + 1);
            } else if (isStrict && (low == 0 || high > messageCount)) {
                throw ImapException.createBad("A sequence number exceeds messageCount=" + messageCount);
            } else if (low > 0 && low <= messageCount) {
                selected.addRange(findUid(low), findUid(Math.min(high, messageCount)) + 1);
            }
        }
        return SequenceSets.computeIntersection(selected, uids);
    }

    /** Returns the greatest number in the set {@code text}, or 0 if it has only wildcards. */
    static long findGreatestNumber(String text) {
        return Stream.of(text.split("[,:]", -1))
                .filter(bound -> !bound.equals("*"))
                .mapToLong(UidView::parsePositive)
                .max()
                .orElse(0);
    }

    private long findUid(long number) {
        return translateValue(number, firstNumbers, firstUids);
    }

    private static long parsePositive(String text) {
        long number = CommandReader.parseNumber(text);
        if (number == 0) {
            throw ImapException.createBad("Sequence numbers and UIDs start at 1");
        }
        return number;
    }

    private static long translateValue(long value, long[] sourceStarts, long[] targetStarts) {
        int position = Arrays.binarySearch(sourceStarts, value);
        int index = position >= 0 ? position : -position - 2;
        return targetStarts[index] + value - sourceStarts[index];
    }
}

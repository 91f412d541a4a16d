package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/**
 * An immutable mapping between the message sequence numbers of a session and UIDs. It takes a few bytes per gap in the
 * UIDs.
 */
final class UidView {
    /** Messages with consecutive UIDs. */
    private record Run(long firstUid, long firstNumber, long length) {}

    private final PackedLongValues firstUids;
    /** The message sequence number of each element of {@code firstUids}, and then the one after the last message. */
    private final PackedLongValues firstNumbers;

    private final long messageCount;

    /** What a stored UID exceeds the client's by. */
    private final long uidBase;

    /** The next lookup is usually in the run of the last one. */
    private Run lastRun = new Run(0, 0, 0);

    UidView(SequenceSet uids, long uidBase) {
        this.uidBase = uidBase;
        PackedLongValues.Builder uidBuilder = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
        PackedLongValues.Builder numberBuilder = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
        long count = 0;
        for (int index = 0; index < uids.getRangeCount(); index++) {
            SequenceSet.Range range = uids.getRange(index);
            uidBuilder.add(range.start());
            numberBuilder.add(count + 1);
            count += range.end() - range.start();
        }
        firstUids = uidBuilder.build();
        firstNumbers = numberBuilder.add(count + 1).build();
        messageCount = count;
    }

    SequenceSet copyUids() {
        return selectUids(SelectedFolder.createAllUids());
    }

    long getSizeBytes() {
        return firstUids.ramBytesUsed() + firstNumbers.ramBytesUsed();
    }

    long getMessageCount() {
        return messageCount;
    }

    long findNumber(long uid) {
        Run run = lastRun;
        if (uid < run.firstUid() || uid - run.firstUid() >= run.length()) {
            run = loadRun(findRangeIndex(uid, firstUids));
        }
        return run.firstNumber() + uid - run.firstUid();
    }

    /**
     * Returns the UIDs of the messages that {@code text} names, by UID or by sequence number. Numbers without a message
     * are ignored, unless they are sequence numbers and {@code isStrict} is set.
     */
    SequenceSet resolveSet(String text, boolean isUidSet, boolean isStrict) {
        return selectUids(parseUidRanges(text, isUidSet, isStrict));
    }

    /** Like a strict {@link #resolveSet}, but returns sequence numbers, whose ranges do not end at gaps in the UIDs. */
    SequenceSet resolveNumbers(String text, boolean isUidSet) {
        return findNumbers(parseUidRanges(text, isUidSet, /* isStrict= */ true));
    }

    /** Returns the sequence numbers of those {@code uids} that are in this view. */
    SequenceSet findNumbers(SequenceSet uids) {
        SequenceSet numbers = new SequenceSet();
        for (SequenceSet.Range range : uids.listRanges()) {
            numbers.addRange(findCeilingNumber(range.start()), findCeilingNumber(range.end()));
        }
        return numbers;
    }

    SequenceSet findUids(SequenceSet numbers) {
        SequenceSet uids = new SequenceSet();
        for (SequenceSet.Range range : numbers.listRanges()) {
            uids.addRange(findUid(range.start()), findUid(range.end() - 1) + 1);
        }
        return selectUids(uids);
    }

    /** Returns the UIDs of the messages with the sequence numbers {@code numbers}, and unpacks one batch at a time. */
    Iterator<List<Long>> iterateUidBatches(SequenceSet numbers, int batchSize) {
        return FolderUids.splitBatches(numbers, batchSize)
                .map(batch -> batch.stream().map(this::findUid).toList())
                .iterator();
    }

    /** Returns the number of the first message whose UID is at least {@code uid}, or the one after the last message. */
    private long findCeilingNumber(long uid) {
        if (messageCount == 0) {
            return 1;
        }
        long index = findRangeIndex(uid, firstUids);
        long firstNumber = firstNumbers.get(index);
        return firstNumber + Math.clamp(uid - firstUids.get(index), 0L, firstNumbers.get(index + 1) - firstNumber);
    }

    /** The result includes UIDs that no message has. */
    SequenceSet parseUidRanges(String text, boolean isUidSet, boolean isStrict) {
        long last = isUidSet && messageCount > 0 ? findUid(messageCount) - uidBase : messageCount;
        SequenceSet selected = new SequenceSet();
        for (String element : text.split(",", -1)) {
            int colonIndex = element.indexOf(':');
            long start = parseBound(colonIndex < 0 ? element : element.substring(0, colonIndex), last);
            long end = colonIndex < 0 ? start : parseBound(element.substring(colonIndex + 1), last);
            long low = Math.min(start, end);
            long high = Math.max(start, end);
            if (isUidSet) {
                selected.addRange(uidBase + low, uidBase + high + 1);
            } else if (isStrict && (low == 0 || high > messageCount)) {
                throw ImapException.createBad("A sequence number exceeds messageCount=" + messageCount);
            } else if (low > 0 && low <= messageCount) {
                selected.addRange(findUid(low), findUid(Math.min(high, messageCount)) + 1);
            }
        }
        return selected;
    }

    /** Returns the greatest number in the set {@code text}, or 0 if it has only wildcards. */
    static long findGreatestNumber(String text) {
        return Stream.of(text.split("[,:]", -1))
                .filter(bound -> !bound.equals("*"))
                .mapToLong(UidView::parsePositive)
                .max()
                .orElse(0);
    }

    /** Returns the UIDs of this view that are in {@code candidates}. */
    SequenceSet selectUids(SequenceSet candidates) {
        SequenceSet selected = new SequenceSet();
        for (SequenceSet.Range candidate : candidates.listRanges()) {
            for (long index = findRangeIndex(candidate.start(), firstUids); index < firstUids.size(); index++) {
                long start = firstUids.get(index);
                if (start >= candidate.end()) {
                    break;
                }
                long end = start + firstNumbers.get(index + 1) - firstNumbers.get(index);
                selected.addRange(Math.max(start, candidate.start()), Math.min(end, candidate.end()));
            }
        }
        return selected;
    }

    private long findUid(long number) {
        Run run = lastRun;
        if (number < run.firstNumber() || number - run.firstNumber() >= run.length()) {
            run = loadRun(findRangeIndex(number, firstNumbers));
        }
        return run.firstUid() + number - run.firstNumber();
    }

    private static long parseBound(String bound, long last) {
        return bound.equals("*") ? last : parsePositive(bound);
    }

    private static long parsePositive(String text) {
        long number = CommandReader.parseNumber(text);
        if (number == 0) {
            throw ImapException.createBad("Sequence numbers and UIDs start at 1");
        }
        return number;
    }

    private Run loadRun(long index) {
        long firstNumber = firstNumbers.get(index);
        Run run = new Run(firstUids.get(index), firstNumber, firstNumbers.get(index + 1) - firstNumber);
        lastRun = run;
        return run;
    }

    /** Returns the index of the last of {@code starts} that is at most {@code value}, or 0 if there is none. */
    private static long findRangeIndex(long value, PackedLongValues starts) {
        long lowIndex = 0;
        long highIndex = starts.size();
        while (highIndex - lowIndex > 1) {
            long middleIndex = (lowIndex + highIndex) / 2;
            if (starts.get(middleIndex) <= value) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }
}

package io.stageflow.mail.mailbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.PackedSequenceBlock;
import io.stageflow.mail.proto.SequenceBlock;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import io.stageflow.mail.search.SequenceBitmap;
import io.stageflow.mail.search.TextCondition;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Evaluates single search keys on a set of UIDs, with as few reads of message records as possible. */
public record FolderSearch(
        MailSearch search,
        MailboxClient client,
        int folderId,
        FolderState state,
        Supplier<List<ByteString>> sequenceBlocks) {
    public SequenceSet filterByFlag(SequenceSet uids, int flagNumber) {
        return SequenceSets.computeIntersection(uids, FlagIndex.readFlaggedUids(client, folderId, flagNumber));
    }

    public SequenceSet filterBySize(SequenceSet uids, long startBytes, long endBytes) {
        return filterByRange(uids, startBytes, endBytes, SequenceBlock::getSizeBytes, StoredMessage::getSizeBytes);
    }

    public SequenceSet filterByDay(SequenceSet uids, long startEpochDay, long endEpochDay) {
        return filterByRange(
                uids,
                startEpochDay,
                endEpochDay,
                SequenceBlock::getReceivedEpochDays,
                MailboxStage::getReceivedEpochDay);
    }

    /** Passes the sequence of each message whose body no longer exists to {@code onMissingBody}. */
    public SequenceSet filterByText(SequenceSet uids, TextCondition condition, LongConsumer onMissingBody) {
        MailSearch.CandidateSource source = new MailSearch.CandidateSource() {
            @Override
            public Iterator<MailSearch.Candidate> listCandidates(SequenceSet sequences) {
                return readMessages(filterBySequence(uids, sequences::contains))
                        .map(MailboxStage::createSearchCandidate)
                        .iterator();
            }

            @Override
            public void onMissingBody(MailSearch.Candidate candidate) {
                onMissingBody.accept(candidate.sequence());
            }
        };
        SequenceBitmap hits = search.findMatches(client.mailbox(), List.of(condition), state.getLastSequence(), source)
                .getFirst();
        return hits.isEmpty() ? new SequenceSet() : filterBySequence(uids, hits::contains);
    }

    /** Reads the records of only those blocks that have values both inside and outside {@code [start, end)}. */
    private SequenceSet filterByRange(
            SequenceSet uids,
            long start,
            long end,
            Function<SequenceBlock, SequenceBlock.Bounds> getBounds,
            ToLongFunction<StoredMessage> getValue) {
        SequenceSet excludedUids = new SequenceSet();
        SequenceSet undecidedUids = new SequenceSet();
        for (ByteString encodedBlock : sequenceBlocks.get()) {
            SequenceBlock block = MailboxClient.decodeBlock(encodedBlock);
            SequenceBlock.Bounds bounds = getBounds.apply(block);
            long endUid = block.getFirstUid() + block.getSequenceDeltasCount();
            if (!bounds.hasMin() || bounds.getMax() < start || bounds.getMin() >= end) {
                excludedUids.addRange(block.getFirstUid(), endUid);
            } else if (bounds.getMin() < start || bounds.getMax() >= end) {
                undecidedUids.addRange(block.getFirstUid(), endUid);
            }
        }
        SequenceSet mismatches = filterByRecord(
                SequenceSets.computeIntersection(uids, undecidedUids),
                message -> getValue.applyAsLong(message) < start || getValue.applyAsLong(message) >= end);
        return SequenceSets.computeDifference(SequenceSets.computeDifference(uids, excludedUids), mismatches);
    }

    private SequenceSet filterByRecord(SequenceSet uids, Predicate<StoredMessage> predicate) {
        SequenceSet matches = new SequenceSet();
        readMessages(uids).filter(predicate).forEach(message -> matches.add(message.getUid()));
        return matches;
    }

    public Stream<StoredMessage> readMessages(SequenceSet uids) {
        return MailboxClient.splitBatches(uids)
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream());
    }

    /** Returns the {@code uids} whose output sequence satisfies {@code predicate}. */
    private SequenceSet filterBySequence(SequenceSet uids, LongPredicate predicate) {
        SequenceSet matches = new SequenceSet();
        try {
            for (ByteString block : sequenceBlocks.get()) {
                addMatches(PackedSequenceBlock.parseFrom(block), predicate, matches);
            }
        } catch (IOException failure) {
            throw new IllegalStateException("a sequence block of folderId=" + folderId + " is malformed", failure);
        }
        return SequenceSets.computeIntersection(matches, uids);
    }

    private static void addMatches(PackedSequenceBlock block, LongPredicate predicate, SequenceSet matches)
            throws IOException {
        long sequence = 0;
        long uid = block.getFirstUid();
        long runStart = uid;
        for (CodedInputStream deltas = block.getSequenceDeltas().newCodedInput(); !deltas.isAtEnd(); uid++) {
            sequence += deltas.readSInt64();
            if (!predicate.test(sequence)) {
                if (runStart < uid) {
                    matches.addRange(runStart, uid);
                }
                runStart = uid + 1;
            }
        }
        matches.addRange(runStart, uid);
    }
}

package io.stageflow.mail.mailbox.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.PackedSequenceBlock;
import io.stageflow.mail.proto.SequenceBlock;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import io.stageflow.mail.search.SequenceBitmap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Evaluates single search keys on a set of UIDs, with as few reads of message records as possible.
 *
 * @param knownMessages records that the current command has read already, by UID
 * @param beforeScan receives the number of messages whose bodies are about to be read
 */
public record FolderSearch(
        MailboxClient client,
        int folderId,
        FolderState state,
        Supplier<List<ByteString>> sequenceBlocks,
        Map<Long, StoredMessage> knownMessages,
        LongConsumer beforeScan) {
    public SequenceSet filterByFlag(SequenceSet uids, SystemFlag flag) {
        return SequenceSets.computeIntersection(uids, FlagQueries.readFlaggedUids(client, folderId, flag));
    }

    public SequenceSet filterByKeyword(SequenceSet uids, String keyword) {
        return SequenceSets.computeIntersection(uids, FlagQueries.readKeywordUids(client, folderId, keyword));
    }

    public SequenceSet filterBySize(SequenceSet uids, long startBytes, long endBytes) {
        return filterByValue(
                uids,
                client.readSizeBlocks(folderId, state.getLastUid()),
                size -> size >= startBytes && size < endBytes);
    }

    public SequenceSet filterBySequence(SequenceSet uids, SequenceSet sequences) {
        return filterByValue(uids, sequenceBlocks.get(), sequences::contains);
    }

    /** Passes the sequence of each message whose body no longer exists to {@code onMissingBody}. */
    public SequenceSet filterByText(SequenceSet uids, MailSearch.StartedSearch search, LongConsumer onMissingBody) {
        MailSearch.CandidateSource source = new MailSearch.CandidateSource() {
            @Override
            public Iterator<MailSearch.Candidate> listCandidates(SequenceSet sequences) {
                SequenceSet candidateUids = filterBySequence(uids, sequences);
                beforeScan.accept(SequenceSets.countSequences(candidateUids));
                // Concurrent searches then start with different messages.
                return readNewestFirst(candidateUids)
                        .map(StoredMessages::createSearchCandidate)
                        .iterator();
            }

            @Override
            public void onMissingBody(MailSearch.Candidate candidate) {
                onMissingBody.accept(candidate.sequence());
            }
        };
        SequenceBitmap hits = search.findMatches(source).getFirst();
        return hits.isEmpty() ? new SequenceSet() : filterByValue(uids, sequenceBlocks.get(), hits::contains);
    }

    /** Reads the records of only those blocks that have epoch days both inside and outside {@code [start, end)}. */
    public SequenceSet filterByDay(SequenceSet uids, long start, long end) {
        SequenceSet excludedUids = new SequenceSet();
        SequenceSet undecidedUids = new SequenceSet();
        for (ByteString encodedBlock : sequenceBlocks.get()) {
            SequenceBlock block = MailboxClient.decodeBlock(encodedBlock);
            SequenceBlock.Bounds bounds = block.getReceivedEpochDays();
            long endUid = block.getFirstUid() + block.getSequenceDeltasCount();
            if (!bounds.hasMin() || bounds.getMax() < start || bounds.getMin() >= end) {
                excludedUids.addRange(block.getFirstUid(), endUid);
            } else if (bounds.getMin() < start || bounds.getMax() >= end) {
                undecidedUids.addRange(block.getFirstUid(), endUid);
            }
        }
        SequenceSet mismatches = filterByRecord(
                SequenceSets.computeIntersection(uids, undecidedUids),
                message -> StoredMessages.getReceivedEpochDay(message) < start
                        || StoredMessages.getReceivedEpochDay(message) >= end);
        return SequenceSets.computeDifference(SequenceSets.computeDifference(uids, excludedUids), mismatches);
    }

    private SequenceSet filterByRecord(SequenceSet uids, Predicate<StoredMessage> predicate) {
        SequenceSet matches = new SequenceSet();
        readMessages(uids).filter(predicate).forEach(message -> matches.add(message.getUid()));
        return matches;
    }

    public Stream<StoredMessage> readMessages(SequenceSet uids) {
        return FolderUids.splitBatches(uids)
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream());
    }

    /** Consumes {@code uids}. The stream's iterator reads one batch at a time. */
    private Stream<StoredMessage> readNewestFirst(SequenceSet uids) {
        return Stream.generate(() -> removeLastBatch(uids))
                .takeWhile(batch -> !batch.isEmpty())
                .flatMap(batch -> knownMessages.keySet().containsAll(batch)
                        ? batch.stream().map(knownMessages::get)
                        : client.readMessages(folderId, batch).getMessagesList().stream());
    }

    private static List<Long> removeLastBatch(SequenceSet uids) {
        List<Long> batch = new ArrayList<>();
        while (batch.size() < FolderUids.BATCH_SIZE && !uids.isEmpty()) {
            batch.add(uids.getRange(uids.getRangeCount() - 1).end() - 1);
            uids.removeRange(batch.getLast(), Long.MAX_VALUE);
        }
        return batch.reversed();
    }

    /** Returns the {@code uids} whose value in {@code blocks} satisfies {@code predicate}. */
    private SequenceSet filterByValue(SequenceSet uids, List<ByteString> blocks, LongPredicate predicate) {
        SequenceSet matches = new SequenceSet();
        try {
            for (ByteString block : blocks) {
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
        for (CodedInputStream deltas = block.getSequenceDeltas().newCodedInput();
                !deltas.isAtEnd();
                uid += Integer.SIZE) {
            // Collecting bits first avoids a branch per message, which the processor could not predict.
            long bits = 0;
            for (int index = 0; index < Integer.SIZE && !deltas.isAtEnd(); index++) {
                sequence += deltas.readSInt64();
                bits |= (predicate.test(sequence) ? 1L : 0L) << index;
            }
            for (long bounds = bits ^ (bits << 1); bounds != 0; bounds &= bounds - 1) {
                int start = Long.numberOfTrailingZeros(bounds);
                bounds &= bounds - 1;
                matches.addRange(uid + start, uid + Long.numberOfTrailingZeros(bounds));
            }
        }
    }
}

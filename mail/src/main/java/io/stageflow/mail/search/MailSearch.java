package io.stageflow.mail.search;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import java.util.Iterator;
import java.util.List;

/** Complete search of one mailbox, with the same result whether or not indexing has caught up (I12). Thread-safe. */
public interface MailSearch {
    /** A stored message. Its content is {@code headerPrefix} followed by {@code body}. */
    record Candidate(
            long sequence, BodyReference body, byte[] headerPrefix, long sizeBytes, List<Long> attachmentOffsets) {}

    /** The messages of a linearizable snapshot of the mailbox. */
    interface CandidateSource {
        /**
         * Returns the messages whose output sequence is in {@code sequences}, preferably the newest first. The iterator
         * may block to read the next page. It may omit messages that the caller has already excluded.
         */
        Iterator<Candidate> listCandidates(SequenceSet sequences);

        /** Receives a candidate whose body no longer exists. Only its {@code headerPrefix} was searched. */
        default void onMissingBody(Candidate candidate) {}
    }

    /**
     * Returns, for each condition, the output sequences of the matching messages. They may include expunged messages
     * and those of other folders, so the caller intersects them with its snapshot.
     *
     * <p>Blocks. {@code source} is asked only for messages that the index cannot decide. Throws
     * {@link UnavailableException} if the body of such a message is temporarily unreadable.
     *
     * @param mailbox the key of the keyed stage
     * @param lastSequence the highest output sequence in the snapshot
     */
    default List<SequenceBitmap> findMatches(
            String mailbox, List<TextCondition> conditions, long lastSequence, CandidateSource source) {
        return conditions.isEmpty()
                ? List.of()
                : startSearch(mailbox, conditions, lastSequence).findMatches(source);
    }

    /** Sends the queries of {@link #findMatches} to the index, and does not wait for them. */
    StartedSearch startSearch(String mailbox, List<TextCondition> conditions, long lastSequence);

    /** The rest of {@link MailSearch#findMatches}, which may be called once or never. */
    interface StartedSearch {
        List<SequenceBitmap> findMatches(CandidateSource source);
    }
}

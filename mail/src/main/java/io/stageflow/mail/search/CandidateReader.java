package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.net.TimeSlice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** Reads the bodies of candidates ahead of their visitor, without final attachments. Blocks. */
record CandidateReader(BodyReader bodyReader) {
    /** Up to two batches of bodies are in flight. */
    private static final int READ_BATCH_SIZE = 32;

    /** The last read may exceed it by one chunk. */
    private static final int MAX_PENDING_BYTES = 1 << 20;

    interface Visitor {
        void visitCandidate(MailSearch.Candidate candidate, CompletableFuture<Body> body) throws IOException;
    }

    private record PendingRead(MailSearch.Candidate candidate, CompletableFuture<Body> body, long sizeBytes) {}

    void visitCandidates(Iterator<MailSearch.Candidate> candidates, Visitor visitor) throws IOException {
        ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
        long pendingBytes = 0;
        while (candidates.hasNext() || !pendingReads.isEmpty()) {
            // Reads that start together share a request.
            int readCount =
                    pendingReads.size() > READ_BATCH_SIZE || pendingBytes > MAX_PENDING_BYTES / 2 ? 0 : READ_BATCH_SIZE;
            for (; readCount > 0 && pendingBytes < MAX_PENDING_BYTES && candidates.hasNext(); readCount--) {
                pendingReads.add(startRead(candidates.next()));
                pendingBytes += pendingReads.getLast().sizeBytes();
            }
            PendingRead read = pendingReads.remove();
            visitor.visitCandidate(read.candidate(), read.body());
            pendingBytes -= read.sizeBytes();
            TimeSlice.yieldIfExpired();
        }
    }

    private PendingRead startRead(MailSearch.Candidate candidate) {
        int prefixBytes =
                (int) Math.min(BodyReader.WHOLE_BODY, MimeExtractor.findTextEnd(candidate.attachmentOffsets()));
        return new PendingRead(
                candidate,
                bodyReader.openPrefix(candidate.body(), prefixBytes, Priority.INTERACTIVE),
                Math.min(candidate.sizeBytes(), Math.min(prefixBytes, Body.CHUNK_SIZE_BYTES)));
    }
}

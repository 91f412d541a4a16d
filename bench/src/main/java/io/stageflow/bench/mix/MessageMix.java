package io.stageflow.bench.mix;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A kind of traffic. Content is a function of a number, so a retry sends the same message. Thread-safe. */
public interface MessageMix {
    /**
     * What one sender does on one connection.
     *
     * @param address the low 24 bits of the sender's address in 127.0.0.0/8
     */
    record Sender(SenderKind kind, int address, boolean usesTls, int messageCount) {
        public boolean isSpam() {
            return kind.isSpam();
        }

        /** Returns the connection on which this sender repeats {@code retryCount} messages. */
        public Sender drawRetry(SplittableRandom random, int retryCount) {
            return new Sender(kind, kind.drawRetryAddress(random, address), usesTls, retryCount);
        }
    }

    /**
     * A message without a Message-ID, with CRLF line ends.
     *
     * @param stuffedBytes {@code bytes} with each dot at the start of a line doubled
     * @param bodyWord a word that a body search must find, or null if none is known
     */
    record Content(
            byte[] bytes, byte[] stuffedBytes, @Nullable String bodyWord) {}

    Sender drawSender(SplittableRandom random);

    Content createContent(long contentNumber, boolean isSpam);

    /** Returns the size to declare in MAIL without creating the content, which a refusal would waste. */
    int estimateSizeBytes(long contentNumber, boolean isSpam);
}

package io.stageflow.bench.mix;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A kind of traffic. Content is a function of a number, so a retry sends the same message. Thread-safe. */
public interface MessageMix {
    /**
     * What one sender does on one connection.
     *
     * @param sourceIndex selects the sender's address
     */
    record Sender(int sourceIndex, boolean isSpam, boolean usesTls, int messageCount) {}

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

package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.client.MessageUploads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Repeats the requests that a command needs for a true reply after it has changed the mailbox. */
final class MailboxRetries {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private MailboxRetries() {}

    /** Outlasts a leader change. Its exception, with {@code failureText}, ends the session without a tagged reply. */
    static <T> T retryWhileUnavailable(Supplier<T> requests, String failureText) throws IOException {
        long deadlineNanos = System.nanoTime() + MessageUploads.TIMEOUT.toNanos();
        while (true) {
            try {
                return requests.get();
            } catch (CompletionException failure) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("[UNAVAILABLE] " + failureText, failure);
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}

package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cost of an APPEND does not depend on the UIDs that a replay skips. */
class AppendAfterReplayTest {
    @Test
    void findsTheUidWithoutScanningTheGap(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\ncontent");
            Client client = fixture.selectInbox();
            AtomicInteger queryCount = new AtomicInteger();
            fixture.requests.interceptQuery(
                    _ -> {
                        queryCount.incrementAndGet();
                        return false;
                    },
                    Supplier::get);
            assertThat(client.tryCommand("APPEND INBOX {4+}\ntext")).containsPattern("APPENDUID \\d+ 2]");
            int usualQueryCount = queryCount.getAndSet(0);

            fixture.runtime.getKeyedClient().setReplayCount(1);
            assertThat(client.tryCommand("APPEND INBOX {4+}\ntext")).containsPattern("APPENDUID \\d+ 1048579]");
            assertThat(queryCount.get())
                    .as("queries of the first APPEND after a replay")
                    .isLessThanOrEqualTo(10 * usualQueryCount);
        }
    }
}

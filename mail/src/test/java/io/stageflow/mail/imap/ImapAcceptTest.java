package io.stageflow.mail.imap;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImapAcceptTest {
    /** Fits the fixture's queue of sessions. The server would refuse and close any further connection. */
    private static final int CONNECTION_COUNT = 48;

    @Test
    void acceptsSeveralConnectionsPerEventLoopIteration(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            int permitCount = fixture.iterationPermits.drainPermits();
            try {
                for (int index = 0; index < CONNECTION_COUNT; index++) {
                    fixture.openClient();
                }
                fixture.iterationPermits.release(CONNECTION_COUNT / 8);

                await().atMost(Duration.ofSeconds(30)).until(() -> fixture.getConnectionCount() == CONNECTION_COUNT);
            } finally {
                fixture.iterationPermits.release(permitCount - CONNECTION_COUNT);
            }
        }
    }
}

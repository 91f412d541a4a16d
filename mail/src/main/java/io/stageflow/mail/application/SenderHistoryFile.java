package io.stageflow.mail.application;

import com.google.protobuf.ByteString;
import io.stageflow.mail.sender.SenderRegistry;
import io.stageflow.server.config.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Keeps the verdicts on senders across restarts, as an encoded {@code SenderGossip} with a checksum. */
final class SenderHistoryFile {
    private static final int SAVE_INTERVAL_SECONDS = 60;

    private final SenderRegistry registry;
    private final StateFile file;

    /** Restores the stored verdicts. A missing or damaged file has none. */
    SenderHistoryFile(SenderRegistry registry, Path dataDirectory) throws IOException {
        this.registry = registry;
        file = new StateFile(dataDirectory.resolve("sender-histories"));
        ByteBuffer payload = file.readPayload();
        if (payload != null) {
            registry.mergeGossip(ByteString.copyFrom(payload).toByteArray());
        }
    }

    /** Saves the verdicts periodically. */
    void startSaving() {
        var _ = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())
                .scheduleWithFixedDelay(
                        this::saveHistories, SAVE_INTERVAL_SECONDS, SAVE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    synchronized void saveHistories() {
        try {
            file.writePayload(registry.exportHistories());
        } catch (IOException failure) {
            LoggerFactory.getLogger(SenderHistoryFile.class)
                    .warn("Cannot write {}: {}", file.getName(), failure.toString());
        }
    }
}

package io.stageflow.mail.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderGossip;
import io.stageflow.mail.proto.SenderHistory;
import io.stageflow.mail.sender.SenderClass;
import io.stageflow.mail.sender.SenderRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderHistoryFileTest {
    private static final IpRange SENDER = IpRange.parseRange("2001:db8::1");

    @Test
    void restoresVerdictsAndIgnoresADamagedFile(@TempDir Path directory) throws IOException {
        SenderRegistry registry = loadRegistry(directory);
        registry.mergeGossip(SenderGossip.newBuilder()
                .setFormatVersion(SenderRegistry.FORMAT_VERSION)
                .addAddresses(SenderHistory.newBuilder().setKey(SENDER.high()).setHamCount(9))
                .build()
                .toByteArray());
        new SenderHistoryFile(registry, directory).saveHistories();
        assertThat(loadRegistry(directory).describeSender(SENDER).senderClass()).isEqualTo(SenderClass.GOOD);

        Files.writeString(directory.resolve("sender-histories"), "damaged");
        assertThat(loadRegistry(directory).getHistoryCount()).isZero();
    }

    private static SenderRegistry loadRegistry(Path directory) throws IOException {
        SenderRegistry registry = new SenderRegistry(List.of(), InstantSource.fixed(Instant.EPOCH));
        var _ = new SenderHistoryFile(registry, directory);
        return registry;
    }
}

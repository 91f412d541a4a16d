package io.stageflow.mail.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.mailbox.FolderUids;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreLogTest {
    @TempDir
    Path directory;

    @Test
    void laterRestoreOfANewerSnapshotSkipsTheUidsOfTheEarlierRestore() throws IOException {
        Snapshot oldSnapshot = createSnapshot(Duration.ofDays(30));
        long firstGap = new RestoreLog(oldSnapshot, "first").reserveUidGap();

        assertThat(new RestoreLog(createSnapshot(Duration.ofHours(1)), "second").reserveUidGap())
                .isGreaterThan(firstGap + FolderUids.REPLAY_UID_GAP);
        assertThat(new RestoreLog(oldSnapshot, "first").reserveUidGap()).isEqualTo(firstGap);
    }

    @Test
    void failsIfTheRestoreCannotBeRecorded() throws IOException {
        RestoreLog log = new RestoreLog(createSnapshot(Duration.ZERO), "first");
        Files.createFile(directory.resolve("restores"));

        assertThatThrownBy(log::reserveUidGap).hasMessageContaining("--new-uid-validity");
    }

    private Snapshot createSnapshot(Duration age) throws IOException {
        long epochSeconds = Instant.now().minus(age).getEpochSecond();
        return new Snapshot(
                Files.createDirectory(directory.resolve(Snapshot.formatName(epochSeconds))),
                new Snapshot.Header(Snapshot.FORMAT_VERSION, "id", epochSeconds, KeyShard.ALL, 0, ""));
    }
}

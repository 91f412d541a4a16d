package io.stageflow.mail.backup;

import io.stageflow.mail.lifecycle.KeyShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The snapshots that a command's argument names: one, or the newest of each shard. */
public record SnapshotSet(Path directory, List<Snapshot> snapshots) {
    public static SnapshotSet openSnapshots(Path path) throws IOException {
        List<Snapshot> snapshots = new ArrayList<>();
        for (Path shardDirectory : listShardDirectories(path)) {
            snapshots.add(Snapshot.openSnapshot(shardDirectory));
        }
        if (snapshots.isEmpty()) {
            Snapshot snapshot = Snapshot.openSnapshot(path);
            return new SnapshotSet(snapshot.directory(), List.of(snapshot));
        }
        requireShardCount(path, snapshots.getFirst().header().shard().count());
        return new SnapshotSet(path, snapshots);
    }

    /** Returns the directory for the snapshots of {@code shard}. */
    public static Path locateShard(Path root, KeyShard shard) throws IOException {
        requireShardCount(Files.createDirectories(root), shard.count());
        return shard.count() == 1 ? root : root.resolve("shard-%d-of-%d".formatted(shard.number(), shard.count()));
    }

    /** Reads every file. Missing shards are an error, unless the argument has named one shard. */
    public void verifyFiles(TransferJobs jobs) throws IOException, InterruptedException {
        for (Snapshot snapshot : snapshots) {
            snapshot.verifyFiles(jobs);
        }
        if (!directory.equals(snapshots.getFirst().directory())) {
            requireAllShards();
        }
    }

    Snapshot findSnapshot(String mailbox) {
        return snapshots.stream()
                .filter(snapshot -> Files.exists(MailboxFiles.locateMailbox(snapshot.directory(), mailbox)
                        .directory()))
                .findFirst()
                .orElseThrow(
                        () -> new TransferException("the snapshot %s has no mailbox=%s".formatted(directory, mailbox)));
    }

    void requireAllShards() {
        int shardCount = snapshots.getFirst().header().shard().count();
        List<KeyShard> missingShards = IntStream.rangeClosed(1, shardCount)
                .mapToObj(number -> new KeyShard(number, shardCount))
                .filter(shard -> snapshots.stream()
                        .noneMatch(snapshot -> snapshot.header().shard().equals(shard)))
                .toList();
        if (!missingShards.isEmpty()) {
            throw new TransferException("directory=%s lacks shards=%s".formatted(directory, missingShards));
        }
    }

    String computeId() {
        return DigestUtils.sha256Hex(
                snapshots.stream().map(snapshot -> snapshot.header().id()).collect(Collectors.joining()));
    }

    /** With two divisions in one directory, it would be unclear which snapshots are the newest backup. */
    private static void requireShardCount(Path root, int shardCount) throws IOException {
        if ((shardCount > 1 && Snapshot.findNewest(root).isPresent())
                || !listShardDirectories(root).stream()
                        .allMatch(child -> child.toString().endsWith("-of-" + shardCount))) {
            throw new TransferException(
                    "directory=%s has snapshots with another shard count than %d. Use one directory per count."
                            .formatted(root, shardCount));
        }
    }

    private static List<Path> listShardDirectories(Path root) throws IOException {
        try (Stream<Path> children = Files.list(root)) {
            return children.filter(child -> String.valueOf(child.getFileName()).matches("shard-[0-9]+-of-[0-9]+"))
                    .sorted()
                    .toList();
        }
    }
}

package io.stageflow.mail.backup;

import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.maildir.FileSystemSync;
import io.stageflow.mail.proto.KeyPage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.RegisterImages;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Adds a snapshot of the mailboxes and account registers of {@code shard} to the directory {@code root}. */
public record ClusterBackup(
        StoredMailClient client, TransferJobs jobs, Path root, KeyShard shard, boolean verifiesOldPacks) {
    private static final String UNFINISHED_PREFIX = "stageflow-unfinished-";

    /** Returns the directory of the new snapshot. */
    public Path writeSnapshot() throws IOException, InterruptedException {
        try (FileChannel lockFile = FileChannel.open(
                Files.createDirectories(root).resolve("stageflow.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            if (lockFile.tryLock() == null) {
                throw new TransferException("another backup is writing to directory=" + root);
            }
            while (Files.exists(root.resolve(Snapshot.formatName(Instant.now().getEpochSecond())))) {
                Thread.sleep(Duration.ofSeconds(1));
            }
            long epochSeconds = Instant.now().getEpochSecond();
            String name = selectName(epochSeconds);
            List<Path> interruptedRuns;
            try (Stream<Path> children = Files.list(root)) {
                interruptedRuns = children.filter(
                                child -> String.valueOf(child.getFileName()).startsWith(UNFINISHED_PREFIX))
                        .toList();
            }
            Path unfinished = Files.createTempDirectory(root, UNFINISHED_PREFIX);
            long mailboxCount = copyKeys(
                    unfinished,
                    Stream.concat(interruptedRuns.stream(), Snapshot.findNewest(root).stream())
                            .toList());
            if (jobs.getTotals().mailboxCount() < mailboxCount) {
                throw new TransferException("only %d of %d mailboxes were copied. Run the backup again to resume."
                        .formatted(jobs.getTotals().mailboxCount(), mailboxCount));
            }
            FileSystemSync.syncFileSystem(unfinished);
            Files.write(
                    unfinished.resolve(Snapshot.HEADER_NAME),
                    Snapshot.encodeHeader(new Snapshot.Header(
                            Snapshot.FORMAT_VERSION,
                            UUID.randomUUID().toString(),
                            epochSeconds,
                            shard,
                            mailboxCount,
                            Snapshot.computeDigest(unfinished.resolve(Snapshot.REGISTRY_NAME)))));
            FileSystemSync.syncFileSystem(unfinished);
            Path snapshot = Files.move(unfinished, root.resolve(name));
            FileSystemSync.syncFileSystem(snapshot);
            IOUtils.rm(interruptedRuns.toArray(Path[]::new));
            return snapshot;
        }
    }

    /** The greatest name is the newest snapshot, so the name succeeds all others even if a clock was wrong. */
    private String selectName(long epochSeconds) throws IOException {
        long newestSeconds = Snapshot.findNewest(root).map(Snapshot::parseName).orElse(Long.MIN_VALUE);
        if (newestSeconds < epochSeconds) {
            return Snapshot.formatName(epochSeconds);
        }
        String name = Snapshot.formatName(newestSeconds + 1);
        jobs.reportWarning("snapshot=%s is ahead of this host's clock, so the new one is named %s"
                .formatted(Snapshot.formatName(newestSeconds), name));
        return name;
    }

    /** Returns the number of mailboxes that the cluster has listed. */
    private long copyKeys(Path directory, List<Path> sources) throws IOException, InterruptedException {
        long mailboxCount = 0;
        try (OutputStream registry = Files.newOutputStream(directory.resolve(Snapshot.REGISTRY_NAME))) {
            for (Iterator<KeyPage> pages = client.streamPages(shard).iterator(); pages.hasNext(); ) {
                KeyPage page = pages.next();
                if (page.getRegistersCount() > 0) {
                    RegisterImages.newBuilder()
                            .addAllRegisters(page.getRegistersList())
                            .build()
                            .writeDelimitedTo(registry);
                }
                for (MailboxImage summary : page.getMailboxesList()) {
                    String mailbox = summary.getMailbox();
                    mailboxCount++;
                    jobs.startJob(
                            "mailbox=" + mailbox,
                            () -> new MailboxBackup(
                                            client,
                                            jobs,
                                            MailboxFiles.locateMailbox(directory, mailbox),
                                            verifiesOldPacks)
                                    .copyMailbox(
                                            summary,
                                            sources.stream()
                                                    .map(source -> MailboxFiles.locateMailbox(source, mailbox))
                                                    .toList()));
                }
            }
        }
        jobs.awaitJobs();
        return mailboxCount;
    }
}

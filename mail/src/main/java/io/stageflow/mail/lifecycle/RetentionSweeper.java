package io.stageflow.mail.lifecycle;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.ArrivalMarks;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.RuleStartTimes;
import io.stageflow.mail.registry.RegistryTransfer;
import io.stageflow.mail.rescan.FallbackList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the retention rules to the partitions that are assigned to this node.
 *
 * <p>A message keeps its date when it moves, so that date would expire old mail as soon as it enters Trash. Instead
 * each sweep records the folder's last UID with the time.
 *
 * @param clockReader returns the epoch milliseconds of up to three nodes
 */
public record RetentionSweeper(
        MailboxInventory inventory, List<RetentionRule> rules, Supplier<List<Long>> clockReader) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionSweeper.class);
    private static final int MARKS_PER_PERIOD = 30;
    private static final long MIN_INTERVAL_MILLIS = 1000;
    private static final long MAX_START_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

    /** What all mailboxes of one sweep share. */
    record Sweep(SweepClock clock, RuleStartTimes ruleStartTimes) {}

    @SuppressWarnings("FutureReturnValueIgnored") // A sweep catches its failures.
    public void start() {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("retention").daemon().factory());
        executor.execute(() -> scheduleSweeps(executor));
    }

    /** Even a node without rules first records that, so that a rule that returns starts its period again. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void scheduleSweeps(ScheduledExecutorService executor) {
        try {
            recordRules(() -> readClock().getLatestMillis());
        } catch (RuntimeException _) {
            // The registry or the other nodes are not available yet.
            executor.schedule(() -> scheduleSweeps(executor), MIN_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        rules.stream()
                .map(RetentionRule::period)
                .min(Comparator.naturalOrder())
                .ifPresentOrElse(
                        period -> {
                            long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, period.toMillis() / MARKS_PER_PERIOD);
                            executor.scheduleWithFixedDelay(
                                    this::runSweep,
                                    Math.min(intervalMillis, MAX_START_DELAY_MILLIS),
                                    intervalMillis,
                                    TimeUnit.MILLISECONDS);
                        },
                        executor::shutdown);
    }

    Sweep startSweep() {
        SweepClock clock = readClock();
        return new Sweep(clock, recordRules(clock::getLatestMillis));
    }

    private SweepClock readClock() {
        long startNanos = System.nanoTime();
        return SweepClock.combineReadings(clockReader.get(), startNanos);
    }

    private RuleStartTimes recordRules(LongSupplier epochMillis) {
        ByteString startTimes = inventory.registry().updateNote("retention-rules", value -> {
            RuleStartTimes previous = Codec.decodeTrusted(RuleStartTimes::parseFrom, value.toByteArray());
            RuleStartTimes.Builder current = RuleStartTimes.newBuilder().setIsRecorded(true);
            for (RetentionRule rule : rules) {
                String name = rule.folderName();
                boolean isNew = previous.getIsRecorded() && !previous.containsEpochMillisByFolder(name);
                current.putEpochMillisByFolder(
                        name, isNew ? epochMillis.getAsLong() : previous.getEpochMillisByFolderOrDefault(name, 0));
            }
            return current.build().equals(previous) ? value : current.build().toByteString();
        });
        return Codec.decodeTrusted(RuleStartTimes::parseFrom, startTimes.toByteArray());
    }

    private void runSweep() {
        try {
            sweepPartitions(startSweep());
        } catch (RuntimeException failure) {
            LOGGER.warn("Retention waits for the next sweep: {}", failure.toString());
        }
    }

    private void sweepPartitions(Sweep sweep) {
        for (int partitionId : inventory.keyLister().listAssignedPartitionIds()) {
            int partitionCount = inventory.keyLister().getPartitionCount();
            try {
                for (List<String> keys = inventory
                                .keyLister()
                                .listKeys(partitionId, partitionCount, null)
                                .join();
                        !keys.isEmpty();
                        keys = inventory
                                .keyLister()
                                .listKeys(partitionId, partitionCount, keys.getLast())
                                .join()) {
                    keys.stream()
                            .filter(key -> !RegistryTransfer.isRegistryKey(key))
                            .forEach(mailbox -> sweepMailbox(mailbox, sweep));
                }
            } catch (RuntimeException failure) {
                LOGGER.warn(
                        "Retention in partitionId={} waits for the next sweep: {}", partitionId, failure.toString());
            }
        }
    }

    void sweepMailbox(String mailbox, Sweep sweep) {
        try {
            inventory.registry().updateNote("retention:" + mailbox, value -> {
                ArrivalMarks previous = Codec.decodeTrusted(ArrivalMarks::parseFrom, value.toByteArray());
                ArrivalMarks.Builder current = ArrivalMarks.newBuilder();
                for (RetentionRule rule : rules) {
                    inventory
                            .createClient(mailbox)
                            .findFolder(rule.folderName())
                            .ifPresent(folder -> current.addAllMarks(
                                    sweepFolder(mailbox, folder.getFolderId(), rule, previous, sweep)));
                }
                return current.build().toByteString();
            });
        } catch (MailboxException _) {
            // A client has deleted or renamed a folder meanwhile.
        }
    }

    /** Returns the marks that the folder still needs. */
    private List<ArrivalMarks.Mark> sweepFolder(
            String mailbox, int folderId, RetentionRule rule, ArrivalMarks previous, Sweep sweep) {
        Duration period = rule.period();
        MailboxReply folder = inventory.createClient(mailbox).peekState(folderId);
        long nowMillis = sweep.clock().getLatestMillis();
        long expiryMillis = sweep.clock().getEarliestMillis() - period.toMillis();
        long ruleStartMillis = sweep.ruleStartTimes().getEpochMillisByFolderOrThrow(rule.folderName());
        List<ArrivalMarks.Mark> marks = new ArrayList<>();
        long lastExpiredUid = 0;
        for (ArrivalMarks.Mark mark : previous.getMarksList()) {
            if (mark.getFolderId() == folderId
                    && (mark.getFolderName().isEmpty() || mark.getFolderName().equals(rule.folderName()))
                    && mark.getUidValidity() == folder.getUidValidity()
                    && mark.getReplayCount() == folder.getReplayCount()) {
                if (Math.max(mark.getEpochMillis(), ruleStartMillis) <= expiryMillis) {
                    lastExpiredUid = mark.getLastUid();
                } else {
                    marks.add(mark.toBuilder().setFolderName(rule.folderName()).build());
                }
            }
        }
        if (lastExpiredUid > 0) {
            MailboxClient client =
                    new MailboxClient(inventory.keyedClient(), mailbox, folder.getUidValidity(), rule.folderName());
            SequenceSet expiredUids = SequenceSets.computeIntersection(
                    client.readUids(folderId), SequenceSets.createRange(1, lastExpiredUid + 1));
            client.expungeMessages(
                    folderId,
                    folderId == Folders.JUNK.getFolderId() ? excludeFallbacks(client, expiredUids) : expiredUids,
                    /* requiresDeletedFlag= */ false);
        }
        ArrivalMarks.Mark lastMark = marks.isEmpty()
                ? ArrivalMarks.Mark.newBuilder().setLastUid(lastExpiredUid).build()
                : marks.getLast();
        if (folder.getState().getMessageCount() > 0
                && folder.getState().getLastUid() > lastMark.getLastUid()
                && nowMillis - lastMark.getEpochMillis() >= period.toMillis() / MARKS_PER_PERIOD) {
            marks.add(ArrivalMarks.Mark.newBuilder()
                    .setFolderId(folderId)
                    .setFolderName(rule.folderName())
                    .setUidValidity(folder.getUidValidity())
                    .setLastUid(folder.getState().getLastUid())
                    .setEpochMillis(nowMillis)
                    .setReplayCount(folder.getReplayCount())
                    .build());
        }
        return marks;
    }

    /** No verdict put a fallback into Junk, so it stays. It is listed again, in case its entry is missing. */
    private SequenceSet excludeFallbacks(MailboxClient client, SequenceSet uids) {
        FallbackList fallbacks = new FallbackList(inventory.registry(), inventory.keyLister());
        SequenceSet scoredUids = new SequenceSet();
        FolderUids.splitBatches(uids)
                .flatMap(batch -> client.readMessages(Folders.JUNK.getFolderId(), batch).getMessagesList().stream())
                .forEach(message -> {
                    if (FallbackVerdict.isFallback(message.getHeaderPrefix())) {
                        fallbacks.addMessage(StoredMessages.getBodyReference(message));
                    } else {
                        scoredUids.add(message.getUid());
                    }
                });
        return scoredUids;
    }
}

package io.stageflow.mail.lifecycle;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.ArrivalMarks;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.registry.RegistryTransfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the retention rules to the partitions that are assigned to this node.
 *
 * <p>A message keeps its date when it moves, so that date would expire old mail as soon as it enters Trash. Instead
 * each sweep records the folder's last UID with the time.
 */
public record RetentionSweeper(MailboxInventory inventory, List<RetentionRule> rules) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionSweeper.class);
    private static final int MARKS_PER_PERIOD = 30;
    private static final long MIN_INTERVAL_MILLIS = 1000;
    private static final long MAX_START_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

    @SuppressWarnings("FutureReturnValueIgnored") // A sweep catches its failures.
    public void start() {
        rules.stream().map(RetentionRule::period).min(Comparator.naturalOrder()).ifPresent(period -> {
            long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, period.toMillis() / MARKS_PER_PERIOD);
            Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("retention").daemon().factory())
                    .scheduleWithFixedDelay(
                            this::sweepPartitions,
                            Math.min(intervalMillis, MAX_START_DELAY_MILLIS),
                            intervalMillis,
                            TimeUnit.MILLISECONDS);
        });
    }

    private void sweepPartitions() {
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
                            .forEach(this::sweepMailbox);
                }
            } catch (RuntimeException failure) {
                LOGGER.warn(
                        "Retention in partitionId={} waits for the next sweep: {}", partitionId, failure.toString());
            }
        }
    }

    void sweepMailbox(String mailbox) {
        try {
            inventory.registry().updateNote("retention:" + mailbox, value -> {
                ArrivalMarks previous = Codec.decodeTrusted(ArrivalMarks::parseFrom, value.toByteArray());
                ArrivalMarks.Builder current = ArrivalMarks.newBuilder();
                for (RetentionRule rule : rules) {
                    inventory
                            .createClient(mailbox)
                            .findFolder(rule.folderName())
                            .ifPresent(folder ->
                                    current.addAllMarks(sweepFolder(mailbox, folder.getFolderId(), rule, previous)));
                }
                return current.build().toByteString();
            });
        } catch (MailboxException _) {
            // A client has deleted or renamed a folder meanwhile.
        }
    }

    /** Returns the marks that the folder still needs. */
    private List<ArrivalMarks.Mark> sweepFolder(
            String mailbox, int folderId, RetentionRule rule, ArrivalMarks previous) {
        Duration period = rule.period();
        MailboxReply folder = inventory.createClient(mailbox).peekState(folderId);
        long nowMillis = System.currentTimeMillis();
        List<ArrivalMarks.Mark> marks = new ArrayList<>();
        long lastExpiredUid = 0;
        for (ArrivalMarks.Mark mark : previous.getMarksList()) {
            if (mark.getFolderId() == folderId && mark.getUidValidity() == folder.getUidValidity()) {
                if (nowMillis - mark.getEpochMillis() >= period.toMillis()) {
                    lastExpiredUid = mark.getLastUid();
                } else {
                    marks.add(mark);
                }
            }
        }
        if (lastExpiredUid > 0) {
            MailboxClient client =
                    new MailboxClient(inventory.keyedClient(), mailbox, folder.getUidValidity(), rule.folderName());
            client.expungeMessages(
                    folderId,
                    SequenceSets.computeIntersection(
                            client.readUids(folderId), SequenceSets.createRange(1, lastExpiredUid + 1)),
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
                    .setUidValidity(folder.getUidValidity())
                    .setLastUid(folder.getState().getLastUid())
                    .setEpochMillis(nowMillis)
                    .build());
        }
        return marks;
    }
}

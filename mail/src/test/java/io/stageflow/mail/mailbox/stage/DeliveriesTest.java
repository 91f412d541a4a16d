package io.stageflow.mail.mailbox.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.testing.KeyedStageHarness;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.UidRanges;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveriesTest {
    private final KeyedStageHarness<Delivery> harness =
            new KeyedStageHarness<>(MailboxStage::new, Codec.of(Delivery::toByteArray, Delivery::parseFrom));

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 75, 200, 300})
    void aMessageKeepsTheUidThatAQueryShowedBeforeTheCheckpoint(int version1Count) {
        List<StoredMessage> previous = List.of();
        for (int index = 1; index <= 300; index++) {
            harness.setStageVersion(index <= version1Count ? 1 : 2);
            boolean isJunk = index % 10 == 0;
            harness.applyItem(
                    "user",
                    Delivery.newBuilder()
                            .setIsJunk(isJunk)
                            .setBodySizeBytes(index)
                            .build());
            if (index % 70 == 0) {
                harness.executeCommand(
                        "user",
                        MailboxCommand.newBuilder()
                                .setCreateFolder("folder" + index)
                                .build()
                                .toByteArray());
            }
            List<StoredMessage> messages = readInbox();
            assertThat(messages.subList(0, previous.size())).isEqualTo(previous);
            assertThat(messages).hasSize(previous.size() + (isJunk ? 0 : 1));
            assertThat(messages.getLast().getUid()).isEqualTo(messages.size());
            assertThat(messages.getLast().getSizeBytes()).isEqualTo(isJunk ? index - 1 : index);
            previous = messages;
        }
    }

    @Test
    void findsEachMessageAmongDeliveriesCopiesAndExpunges() {
        SplittableRandom random = new SplittableRandom(1);
        // By UID: the size, which identifies the delivery, and the flags.
        Map<Long, List<Long>> expected = new TreeMap<>();
        for (long lastUid = 0; lastUid < 300; ) {
            long uid = 1 + random.nextLong(lastUid + 1);
            List<Long> message = expected.get(uid);
            MailboxCommand.Builder command = MailboxCommand.newBuilder()
                    .setFolderId(Folders.INBOX.getFolderId())
                    .addUids(uid);
            int choice = random.nextInt(6);
            if (message == null || choice > 2) {
                harness.applyItem(
                        "user",
                        Delivery.newBuilder().setBodySizeBytes(++lastUid).build());
                expected.put(lastUid, List.of(lastUid, 0L));
                continue;
            }
            if (choice == 0) {
                command.setCopyToFolderId(Folders.INBOX.getFolderId());
                expected.put(++lastUid, message);
            } else if (choice == 1) {
                command.setExpungeIfDeleted(false);
                expected.remove(uid);
            } else {
                command.getAddFlagsBuilder().setFlagMask(SystemFlag.SEEN.mask);
                expected.put(uid, List.of(message.getFirst(), (long) SystemFlag.SEEN.mask));
            }
            harness.executeCommand("user", command.build().toByteArray());
            assertThat(readInbox().stream()
                            .collect(Collectors.toMap(
                                    StoredMessage::getUid,
                                    stored -> List.of(stored.getSizeBytes(), (long) stored.getFlagMask()))))
                    .isEqualTo(expected);
        }
    }

    private List<StoredMessage> readInbox() {
        StateQuery query = StateQuery.newBuilder()
                .setFolderId(Folders.INBOX.getFolderId())
                .setMessages(UidRanges.newBuilder()
                        .addAllDeltas(SequenceSets.createRange(1, 1000).toDeltas()))
                .build();
        return Codec.decodeTrusted(MailboxReply::parseFrom, harness.runQuery("user", query.toByteArray()))
                .getMessagesList();
    }
}

package io.stageflow.mail.mailbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.testing.KeyedStageHarness;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.UidRanges;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingDeliveriesTest {
    private final KeyedStageHarness<Delivery> harness =
            new KeyedStageHarness<>(MailboxStage::new, Codec.of(Delivery::toByteArray, Delivery::parseFrom));

    @Test
    void aMessageKeepsTheUidThatAQueryShowedWhileItWasPending() {
        List<StoredMessage> previous = List.of();
        for (int index = 1; index <= 300; index++) {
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

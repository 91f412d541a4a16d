package io.stageflow.mail.backup;

import com.google.protobuf.MessageLite;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.lifecycle.KeyPages;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.KeyPage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessagePageRequest;
import java.util.Optional;
import java.util.stream.Stream;

/** The client of the admin routes for stored mail. Thread-safe. */
public record StoredMailClient(Channel channel) {
    /** Sends POST requests to the admin API, and throws {@link TransferException}. */
    public interface Channel {
        <T> T sendName(String path, String name, Class<T> responseType);

        byte[] sendBytes(String path, byte[] request);
    }

    public Stream<KeyPage> streamPages(KeyShard shard) {
        return streamPages(KeyCursor.newBuilder().setShardNumber(shard.number()).setShardCount(shard.count()));
    }

    /** Every request has the fields of {@code selection}. */
    Stream<KeyPage> streamPages(KeyCursor.Builder selection) {
        return KeyPages.streamPages(cursor -> Codec.decodeTrusted(
                KeyPage::parseFrom,
                sendMessage(
                        "/mailboxes/page",
                        cursor.toBuilder().mergeFrom(selection.build()).build())));
    }

    public MailboxImage summarizeMailbox(String mailbox) {
        return Codec.decodeTrusted(
                MailboxImage::parseFrom,
                sendMessage(
                        "/mailboxes/summary",
                        MailboxImage.newBuilder().setMailbox(mailbox).build()));
    }

    /** Returns the mailbox of the user {@code address}. */
    public Optional<String> findMailbox(String address) {
        return Optional.of(channel.sendName("/mailboxes/resolve", address, String.class))
                .filter(mailbox -> !mailbox.isEmpty());
    }

    public void eraseMailbox(String mailbox) {
        boolean isEmpty;
        do {
            isEmpty = channel.sendName("/mailboxes/erase", mailbox, Boolean.class);
        } while (!isEmpty);
    }

    FolderImage listFolder(String mailbox, FolderSummary summary) {
        FolderImage.Builder folder = FolderImage.newBuilder().setSummary(summary);
        MessagePageRequest.Builder request =
                MessagePageRequest.newBuilder().setMailbox(mailbox).setFolder(summary);
        while (folder.getMessagesCount() < summary.getMessageCount()) {
            FolderImage page =
                    Codec.decodeTrusted(FolderImage::parseFrom, sendMessage("/mailboxes/messages", request.build()));
            if (page.getMessagesCount() == 0) {
                break;
            }
            folder.addAllMessages(page.getMessagesList());
            request.setPreviousUid(page.getMessagesList().getLast().getUid());
        }
        return folder.build();
    }

    byte[] sendMessage(String path, MessageLite request) {
        return channel.sendBytes(path, request.toByteArray());
    }
}

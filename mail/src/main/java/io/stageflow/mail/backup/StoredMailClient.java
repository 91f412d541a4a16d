package io.stageflow.mail.backup;

import com.google.protobuf.MessageLite;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.lifecycle.KeyPages;
import io.stageflow.mail.proto.KeyPage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The client of the routes for stored mail. It repeats requests through a failover. Thread-safe. */
public record StoredMailClient(AdminClient admin) {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    public Stream<KeyPage> streamPages() {
        return KeyPages.streamPages(
                cursor -> Codec.decodeTrusted(KeyPage::parseFrom, sendMessage("/mailboxes/page", cursor)));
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
        return Optional.of(sendName("/mailboxes/resolve", address, String.class))
                .filter(mailbox -> !mailbox.isEmpty());
    }

    public void eraseMailbox(String mailbox) {
        boolean isEmpty;
        do {
            isEmpty = sendName("/mailboxes/erase", mailbox, Boolean.class);
        } while (!isEmpty);
    }

    <T> T sendName(String path, String name, Class<T> responseType) {
        return repeatCall(() -> admin.sendRequest("POST", path, Map.of("name", name), responseType));
    }

    byte[] sendMessage(String path, MessageLite request) {
        return sendBytes(path, request.toByteArray());
    }

    byte[] sendBytes(String path, byte[] request) {
        return repeatCall(() -> admin.exchangeBytes(path, request));
    }

    private <T> T repeatCall(AdminClient.Call<T> call) {
        try {
            return AdminClient.repeatCall(call, admin.hasReachedNode() ? RETRY_TIMEOUT : Duration.ZERO, _ -> {});
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new UserError("interrupted", interruption);
        }
    }
}

package io.stageflow.mail.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.SieveScript;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.sieve.Extensions;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** The mail graph in memory. The HELO name of a message selects its verdict. */
final class FilterFixture {
    static final String USER = "ann@example.test";
    static final String SENDER = "bob@example.org";

    final InMemoryRuntime<Envelope> runtime = new InMemoryRuntime<>(MailGraph.createGraph(
            StatelessStage.of(FilterFixture::createDelivery, FilterFixture::createDelivery),
            new MailboxStage(),
            (DeferredStage) (_, _) -> new byte[0]));
    final MailboxClient client = new MailboxClient(runtime.getKeyedClient(), USER);
    Instant now = Instant.parse("2027-01-05T12:00:00Z");

    private static Delivery createDelivery(Envelope envelope) {
        String verdict = envelope.getHeloName();
        return Delivery.newBuilder()
                .setIsJunk(!verdict.isEmpty())
                .setIsUnsafe(verdict.equals("virus") || verdict.equals("fallback"))
                .setHeaderPrefix(ByteString.copyFromUtf8(
                        verdict.equals("fallback")
                                ? FallbackVerdict.STATUS_LINE
                                : "X-Spam-Status: " + (verdict.isEmpty() ? "No" : "Yes") + "\r\n"))
                .setReceivedEpochMillis(envelope.getReceivedEpochMillis())
                .setBodySizeBytes(envelope.getBodySizeBytes())
                .build();
    }

    /** Activates a script that requires every extension. */
    void activateScript(String commands) {
        String requirements =
                Extensions.listNames(true).stream().collect(Collectors.joining("\", \"", "require [\"", "\"];\n"));
        FilterClient filters = new FilterClient(client);
        filters.executeCommand(FilterCommand.newBuilder()
                .setPutScript(SieveScript.newBuilder()
                        .setName("a")
                        .setContent(ByteString.copyFromUtf8(requirements + commands))));
        assertThat(filters.executeCommand(FilterCommand.newBuilder().setActivateScript("a"))
                        .getRefusal())
                .isEqualTo(FilterReply.Refusal.NONE);
    }

    Envelope.Builder createEnvelope() {
        return Envelope.newBuilder()
                .setReversePath(SENDER)
                .addRecipients(USER)
                .setReceivedEpochMillis(now.toEpochMilli());
    }

    /** In {@code header}, LF stands for CRLF. */
    void deliverMessage(String header) {
        deliverMessage(createEnvelope(), header, USER);
    }

    void deliverMessage(Envelope.Builder envelope, String header, String... keys) {
        byte[] body = ("Return-Path: <" + envelope.getReversePath() + ">\n" + header + "\n\n.text é\n")
                .replace("\n", "\r\n")
                .getBytes(UTF_8);
        runtime.submitRequest(
                List.of(keys), envelope.setBodySizeBytes(body.length).build(), body);
    }

    List<StoredMessage> listMessages(String folderName) {
        int folderId = client.findFolder(folderName).orElseThrow().getFolderId();
        return FolderUids.splitBatches(client.readUids(folderId))
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream())
                .toList();
    }

    /** Returns the name of a folder for each of its messages. */
    List<String> listLocations() {
        return Folders.listFolders(client.readCatalog()).stream()
                .map(FolderEntry::getName)
                .flatMap(name -> listMessages(name).stream().map(_ -> name))
                .toList();
    }

    int countReleases() {
        return runtime.getKeyedClient().listReleases().size();
    }
}

package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FolderOpening;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.simulation.GraphSimulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The mailbox stage on simulated nodes, with the production runtime. */
final class SimulatedMailboxes {
    static final int INBOX_ID = Folders.INBOX.getFolderId();

    final GraphSimulation<Delivery> cluster;

    SimulatedMailboxes(long seed, int nodeCount) {
        cluster = new GraphSimulation<>(
                seed,
                nodeCount,
                _ -> Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                        .addKeyedStage("mailbox", new MailboxStage())
                        .addDeferredStage("index", (_, _) -> new byte[0]));
    }

    /** A node that refuses the message delivers nothing. */
    static CompletableFuture<?> sendMessage(GraphRuntime<Delivery> node, List<String> mailboxes) {
        SourceSession<Delivery> session = node.getSource().openSession();
        return session.admitRequest(0, 1) instanceof Admission.Admitted<Delivery> admitted
                ? admitted.upload().commit(mailboxes, Delivery.getDefaultInstance())
                : CompletableFuture.completedFuture(null);
    }

    static CompletableFuture<MailboxReply> runQuery(
            GraphRuntime<Delivery> node, String mailbox, StateQuery.Builder query) {
        return node.getKeyedClient()
                .runQuery(mailbox, query.setFolderId(INBOX_ID).build().toByteArray())
                .thenApply(SimulatedMailboxes::decodeReply);
    }

    static CompletableFuture<MailboxReply> openInbox(
            GraphRuntime<Delivery> node, String mailbox, boolean claimsRecent) {
        FolderOpening opening = FolderOpening.newBuilder()
                .setName("INBOX")
                .setClaimsRecent(claimsRecent)
                .setIncludesSelection(true)
                .build();
        return node.getKeyedClient()
                .runQueryOrCommand(
                        mailbox,
                        StateQuery.newBuilder().setOpening(opening).build().toByteArray(),
                        MailboxCommand.newBuilder()
                                .setOpenFolder(opening)
                                .build()
                                .toByteArray())
                .thenApply(SimulatedMailboxes::decodeReply);
    }

    static MailboxReply decodeReply(byte[] reply) {
        return Codec.decodeTrusted(MailboxReply::parseFrom, reply);
    }
}

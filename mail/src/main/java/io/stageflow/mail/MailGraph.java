package io.stageflow.mail;

import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.FeedbackStage;
import io.stageflow.core.graph.Flow;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.filter.FilterStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.registry.RegistryStage;
import io.stageflow.mail.score.AttachmentStage;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The mail graph. SMTP, APPEND and imports feed its sources; IMAP reads its keyed state and its index. */
public final class MailGraph {
    public static final String RECEIVE_STAGE = "receive";
    public static final String APPEND_STAGE = "append";
    public static final String IMPORT_STAGE = "import";
    public static final String SCAN_STAGE = "scan";
    public static final String SCORE_STAGE = "score";
    public static final String ATTACHMENT_STAGE = "attachments";
    public static final String MAILBOX_STAGE = "mailbox-write";
    public static final String FILTER_STAGE = "filter";
    public static final String INDEX_STAGE = "index";

    public static final Codec<Envelope> ENVELOPE = Codec.of(Envelope::toByteArray, Envelope::parseFrom);

    private static final Codec<Delivery> DELIVERY = Codec.of(Delivery::toByteArray, Delivery::parseFrom);

    private MailGraph() {}

    public static Graph<Envelope> createGraph(
            StatelessStage<Envelope, Delivery> scoreStage,
            KeyedStage<Delivery> mailboxStage,
            BatchedDeferredStage indexStage) {
        return createGraph(
                null,
                _ -> false,
                scoreStage,
                mailboxStage,
                new FilterStage("localhost", '/', /* canSend= */ true),
                indexStage);
    }

    /**
     * With a {@code scanStage}, received mail that {@code needsScan} passes the external scanners before it is scored.
     */
    public static Graph<Envelope> createGraph(
            @Nullable StatelessStage<Envelope, Envelope> scanStage,
            Predicate<Envelope> needsScan,
            StatelessStage<Envelope, Delivery> scoreStage,
            KeyedStage<Delivery> mailboxStage,
            FeedbackStage<Delivery> filterStage,
            BatchedDeferredStage indexStage) {
        GraphBuilder graph = new GraphBuilder();
        var received = graph.addSource(RECEIVE_STAGE, ENVELOPE);
        Flow<Envelope> scanned = received;
        if (scanStage != null) {
            Flow.Branches<Envelope> branches = received.branch(needsScan);
            scanned = branches.matching()
                    .addStatelessStage(SCAN_STAGE, scanStage, ENVELOPE)
                    .merge(branches.others());
        }
        Flow<Delivery> scored = scanned.addStatelessStage(SCORE_STAGE, scoreStage, DELIVERY);
        Flow<Delivery> uploaded = graph.addSource(APPEND_STAGE, ENVELOPE)
                .merge(graph.addSource(IMPORT_STAGE, ENVELOPE))
                .map(Envelope::getMailboxCommand, Codec.of(MailboxCommand::toByteArray, MailboxCommand::parseFrom))
                .addStatelessStage(ATTACHMENT_STAGE, new AttachmentStage(), DELIVERY);
        scored.merge(uploaded)
                .addKeyedStage(MAILBOX_STAGE, new RegistryStage<>(mailboxStage), FILTER_STAGE, filterStage)
                .addDeferredStage(INDEX_STAGE, indexStage);
        return graph.build(received)
                .withSourceSelector(envelope -> envelope.hasMailboxCommand() ? APPEND_STAGE : RECEIVE_STAGE);
    }
}

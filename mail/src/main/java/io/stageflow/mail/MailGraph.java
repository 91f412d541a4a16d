package io.stageflow.mail;

import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.registry.RegistryStage;
import io.stageflow.mail.score.UploadBypass;

/** The mail graph. SMTP feeds its source; IMAP reads its keyed state and its index. */
public final class MailGraph {
    public static final String RECEIVE_STAGE = "receive";
    public static final String SCORE_STAGE = "score";
    public static final String MAILBOX_STAGE = "mailbox-write";
    public static final String INDEX_STAGE = "index";

    private MailGraph() {}

    public static Graph<Envelope> createGraph(
            StatelessStage<Envelope, Delivery> scoreStage,
            KeyedStage<Delivery> mailboxStage,
            BatchedDeferredStage indexStage) {
        return Graph.fromSource(RECEIVE_STAGE, Codec.of(Envelope::toByteArray, Envelope::parseFrom))
                .addStatelessStage(
                        SCORE_STAGE, new UploadBypass(scoreStage), Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                .addKeyedStage(MAILBOX_STAGE, new RegistryStage<>(mailboxStage))
                .addDeferredStage(INDEX_STAGE, indexStage);
    }
}

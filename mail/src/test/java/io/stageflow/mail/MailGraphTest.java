package io.stageflow.mail;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MailGraphTest {
    @Test
    void doesNotScoreAnUploadThatWasStoredWithoutItsSource() throws IOException {
        DeferredStage index = (_, _) -> new byte[0];
        Graph<Envelope> graph = MailGraph.createGraph(
                StatelessStage.of(_ -> Delivery.getDefaultInstance(), _ -> Delivery.getDefaultInstance()),
                new MailboxStage(),
                index);
        Envelope upload = Envelope.newBuilder()
                .setMailboxCommand(MailboxCommand.newBuilder().setFolderId(1))
                .build();
        Envelope received = Envelope.newBuilder().setHeloName("client.test").build();

        assertThat(findFirstStageName(graph, upload)).isEqualTo(MailGraph.ATTACHMENT_STAGE);
        assertThat(findFirstStageName(graph, received)).isEqualTo(MailGraph.SCORE_STAGE);
    }

    private static String findFirstStageName(Graph<Envelope> graph, Envelope stored) throws IOException {
        return graph.listEdgesFrom(graph.selectSourceName(stored.toByteArray()))
                .getFirst()
                .to()
                .name();
    }
}

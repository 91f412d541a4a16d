package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.Upload;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeProcess;
import io.stageflow.server.tls.NodeCredentials;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FailedItemCommandTest {
    @Test
    @Timeout(300)
    void discardsOnlyTheListedItem(@TempDir Path directory) throws Exception {
        try (ProductionCluster cluster = new ProductionCluster(directory, "", FailingApplication.class)) {
            String token = NodeCredentials.readToken(directory.resolve("authority"));
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            while (cluster.fetchPath("/submit", token).statusCode() == 429) {
                Thread.sleep(100);
            }
            cluster.waitUntil("failed list", result -> result.output().contains("2 of 2"));
            List<String> lines =
                    cluster.runCommand("failed list").output().lines().toList();

            cluster.runCommand("failed discard " + lines.getFirst().split(" ", 2)[0])
                    .assertResult(0, "1 items discarded");

            assertThat(cluster.runCommand("failed list").output().lines())
                    .containsExactly(lines.get(1), "1 of 1 failed items listed.");
        }
    }

    /** {@code GET /submit} commits one request for two keys, and the keyed stage throws for both. */
    static final class FailingApplication implements Application<String>, KeyedStage<String> {
        public static void main(String[] arguments) throws Exception {
            NodeProcess.run(Path.of(arguments[2]), (settings, _) -> {
                // The node rejects settings that no code has read.
                List.of(
                                "hostname",
                                "tls.certificate_file",
                                "tls.key_file",
                                "score.signature_files",
                                "smtp.listen",
                                "managesieve.listen",
                                "imap.listen")
                        .forEach(settings::requireString);
                return new FailingApplication();
            });
        }

        @Override
        public Graph<String> createGraph() {
            return Graph.fromSource("receive", Codec.TEXT).addKeyedStage("fail", this);
        }

        @Override
        public void startFrontEnds(Services<String> services) {
            services.adminServer().addRoute("GET", "/submit", _ -> {
                if (services.runtime().getSource().openSession().admitRequest(0, 1)
                        instanceof Admission.Admitted<String>(Upload<String> upload)) {
                    upload.commit(List.of("first", "second"), "item").join();
                    return AdminServer.Response.createJson(200, true);
                }
                return AdminServer.Response.createJson(429, false);
            });
        }

        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {
            throw new IllegalStateException("rejected item=" + item);
        }

        @Override
        public byte[] runQuery(KeyedView state, byte[] query) {
            return query;
        }
    }
}

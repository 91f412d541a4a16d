package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AcceptPauseTest {
    /** One of the two accept threads then has a connection left after a full batch of 64. */
    private static final int CONNECTION_COUNT = 129;

    @AutoClose
    private final SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);

    private final CompletableFuture<Void> backlogFilled = new CompletableFuture<>();
    private final Set<String> calledMethodNames = ConcurrentHashMap.newKeySet();

    AcceptPauseTest() throws IOException {}

    @Test
    void pauseAfterAFullBatchDependsOnWhetherCommitsNeedTheNode() throws IOException {
        fixture.source.setLoad(SourceSession.MAX_LOAD);
        try (SmtpServer server = createServer()) {
            server.start();
            List<TestSmtpClient> clients = new ArrayList<>();
            while (clients.size() < CONNECTION_COUNT) {
                clients.add(new TestSmtpClient(server.getLocalAddress(), "127.0.0.2"));
            }
            backlogFilled.complete(null);
            for (TestSmtpClient client : clients) {
                client.expectCodes(421).close();
            }
        }

        assertThat(calledMethodNames).contains("isNeededForMajority");
    }

    /** Its accept threads block until {@link #backlogFilled} completes. */
    private SmtpServer createServer() {
        Source<Envelope> source = createProxy(Source.class, (_, method, arguments) -> {
            if (Thread.currentThread().getName().startsWith("smtp-accept")) {
                backlogFilled.join();
                calledMethodNames.add(method.getName());
            }
            return method.invoke(fixture.source, arguments);
        });
        GraphRuntime<Envelope> runtime = createProxy(
                GraphRuntime.class,
                (_, method, arguments) ->
                        method.getName().equals("getSource") ? source : method.invoke(fixture.runtime, arguments));
        return new SmtpServer(
                SmtpFixture.SETTINGS,
                fixture.eventLoops,
                runtime,
                SmtpFixture.DIRECTORY,
                new MailEventLog(Path.of("target", "events")),
                () -> null,
                new Metrics());
    }

    @SuppressWarnings("unchecked") // The proxy implements the erasure of T.
    private <T> T createProxy(Class<? super T> type, InvocationHandler handler) {
        return (T) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {type}, handler);
    }
}

package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Source;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StarvedNodeTest {
    @AutoClose
    private final SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);

    private final Semaphore pauseCount = new Semaphore(0);
    private volatile boolean mustYieldCpu = true;

    StarvedNodeTest() throws IOException {}

    @Test
    void refusesNewAndOpenConnectionsAndLowersItsWeight() throws IOException {
        try (TestSmtpClient client = fixture.openSession()) {
            fixture.source.setCpuStarved(true);

            client.sendText("MAIL FROM:<a@example.org>\r\n").expectCodes(421);
            fixture.connectFrom("127.0.0.2").expectCodes(421).close();
            assertThat(fixture.server.getWeightPercent()).isOne();
        }

        fixture.source.setCpuStarved(false);
        fixture.openSession().close();
        assertThat(fixture.server.getWeightPercent()).isEqualTo(100);
    }

    @Test
    void answersWaitingSendersOnceTheEventLoopHasCaughtUp() throws IOException {
        fixture.source.setCpuStarved(true);
        Metrics metrics = new Metrics();
        try (SmtpServer server = createServer(metrics)) {
            server.start();
            List<TestSmtpClient> clients = new ArrayList<>();
            while (clients.size() < 200) {
                clients.add(new TestSmtpClient(server.getLocalAddress(), "127.0.0.2"));
            }
            pauseCount.acquireUninterruptibly(3);
            assertThat(countRefusals(metrics)).isZero();

            mustYieldCpu = false;
            for (TestSmtpClient client : clients) {
                client.expectCodes(421).close();
            }
        }
    }

    @Test
    @ExpectedFailure(issue = "KB24", message = "refusals while the event loop is behind")
    void answersSendersWhileTheEventLoopIsBehind() throws IOException, InterruptedException {
        fixture.source.setCpuStarved(true);
        Metrics metrics = new Metrics();
        try (SmtpServer server = createServer(metrics)) {
            server.start();
            try (var _ = new TestSmtpClient(server.getLocalAddress(), "127.0.0.2")) {
                // A loop that answered would ask only once.
                var _ = pauseCount.tryAcquire(3, 1, TimeUnit.SECONDS);
                assertThat(countRefusals(metrics))
                        .as("refusals while the event loop is behind")
                        .isOne();
            }
        }
    }

    private static double countRefusals(Metrics metrics) {
        return metrics.listMetrics().stream()
                .filter(metric -> metric.name().equals("front_end_refusals"))
                .findFirst()
                .orElseThrow()
                .supplier()
                .getAsDouble();
    }

    private SmtpServer createServer(Metrics metrics) {
        Source<Envelope> source = createProxy(Source.class, (_, method, arguments) -> {
            if (method.getName().equals("mustYieldCpu")) {
                pauseCount.release();
                return mustYieldCpu;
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
                metrics);
    }

    @SuppressWarnings("unchecked") // The proxy implements the erasure of T.
    private <T> T createProxy(Class<? super T> type, InvocationHandler handler) {
        return (T) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {type}, handler);
    }
}

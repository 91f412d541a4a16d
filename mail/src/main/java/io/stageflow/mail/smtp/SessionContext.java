package io.stageflow.mail.smtp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Source;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.SenderAdmission;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the sessions of one event loop share. {@code traceHeaders} and {@code contentBuffer} belong to that loop; the
 * other components are thread-safe and belong to the server.
 */
record SessionContext(
        SmtpSettings settings,
        boolean isLmtp,
        SenderAdmission admission,
        Source<Envelope> source,
        RecipientResolver recipientResolver,
        MailEventLog events,
        Supplier<@Nullable SslContext> tlsContext,
        Semaphore recipientBudget,
        SmtpMetrics metrics,
        TraceHeaders traceHeaders,
        ByteBuf contentBuffer) {
    private static final int RECIPIENT_PERMITS_PER_CONNECTION = 10;

    static SessionContext createContext(
            SmtpSettings settings,
            SenderAdmission admission,
            GraphRuntime<Envelope> runtime,
            UserDirectory directory,
            MailEventLog events,
            Supplier<@Nullable SslContext> tlsContext,
            Metrics metrics) {
        return new SessionContext(
                settings,
                /* isLmtp= */ false,
                admission,
                runtime.getSource(),
                new RecipientResolver(directory, runtime),
                events,
                tlsContext,
                new Semaphore(MailTransaction.MAX_RECIPIENT_COUNT
                        + RECIPIENT_PERMITS_PER_CONNECTION * settings.maxConnectionCount()),
                new SmtpMetrics(metrics),
                new TraceHeaders(settings.hostname()),
                Unpooled.buffer());
    }

    /** Returns a context of the same server for one listener of one event loop. */
    SessionContext copyForListener(boolean isLmtpListener) {
        return new SessionContext(
                settings,
                isLmtpListener,
                admission,
                source,
                recipientResolver,
                events,
                tlsContext,
                recipientBudget,
                metrics,
                new TraceHeaders(settings.hostname()),
                Unpooled.buffer());
    }
}

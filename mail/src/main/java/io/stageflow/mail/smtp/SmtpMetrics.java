package io.stageflow.mail.smtp;

import io.stageflow.core.metrics.Metrics;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one server. Thread-safe. */
final class SmtpMetrics {
    final LongAdder acceptedConnections = new LongAdder();
    final LongAdder acceptedMessages = new LongAdder();
    final LongAdder unansweredMessages = new LongAdder();
    final LongAdder refusedAttempts = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder tlsHandshakes = new LongAdder();
    final LongAdder refusalNanos = new LongAdder();

    private final Map<Reply, LongAdder> refusalCounts = new EnumMap<>(Reply.class);

    SmtpMetrics(Metrics metrics) {
        metrics.registerCounter(
                "smtp_accepted_connections", "Connections that got the 220 greeting", acceptedConnections::doubleValue);
        metrics.registerCounter("smtp_accepted_messages", "Messages that got 250", acceptedMessages::doubleValue);
        metrics.registerCounter(
                "smtp_unanswered_messages",
                "Messages whose commit failed, which closes the connection",
                unansweredMessages::doubleValue);
        metrics.registerCounter(
                "front_end_refusals",
                "Refused connections, and messages that were refused for all their recipients",
                refusedAttempts::doubleValue);
        metrics.registerCounter("smtp_received_bytes", "Message content received", receivedBytes::doubleValue);
        metrics.registerCounter("smtp_tls_handshakes", "TLS handshakes started", tlsHandshakes::doubleValue);
        metrics.registerCounter(
                "smtp_refusal_seconds",
                "Time that the accept loops spent on refusals",
                () -> refusalNanos.doubleValue() / 1e9);
        for (Reply reply : Reply.values()) {
            if (reply.getLine().charAt(0) >= '4') {
                LongAdder count = new LongAdder();
                refusalCounts.put(reply, count);
                metrics.registerCounter(
                        "smtp_refusals",
                        "Replies with a 4xx or 5xx code",
                        count::doubleValue,
                        "code",
                        reply.getLine().substring(0, 3),
                        "reason",
                        reply.name().toLowerCase(Locale.ROOT));
            }
        }
    }

    void countReply(Reply reply) {
        LongAdder count = refusalCounts.get(reply);
        if (count != null) {
            count.increment();
        }
    }
}

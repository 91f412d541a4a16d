package io.stageflow.mail.application;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.stageflow.core.metrics.Metrics;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Counts the failed TLS handshakes of SMTP and IMAP by cause. Thread-safe. */
final class HandshakeFailures {
    private final LongAdder plaintextCount = new LongAdder();
    private final LongAdder negotiationCount = new LongAdder();
    private final LongAdder connectionCount = new LongAdder();

    SslContext wrapContext(SslContext context) {
        return new DelegatingSslContext(context) {
            @Override
            protected void initEngine(SSLEngine engine) {}

            @Override
            protected void initHandler(SslHandler handler) {
                var _ = handler.handshakeFuture().addListener(handshake -> {
                    if (!handshake.isSuccess()) {
                        selectCounter(handshake.cause()).increment();
                    }
                });
            }
        };
    }

    void registerMetrics(Metrics metrics) {
        registerCounter(metrics, "plaintext", plaintextCount);
        registerCounter(metrics, "negotiation", negotiationCount);
        registerCounter(metrics, "connection", connectionCount);
    }

    private LongAdder selectCounter(Throwable cause) {
        return switch (cause) {
            case NotSslRecordException _ -> plaintextCount;
            case SslHandshakeTimeoutException _ -> connectionCount;
            case SSLException _ -> negotiationCount;
            default -> connectionCount;
        };
    }

    private static void registerCounter(Metrics metrics, String cause, LongAdder count) {
        metrics.registerCounter(
                "tls_failed_handshakes", "Failed TLS handshakes of SMTP and IMAP", count::doubleValue, "cause", cause);
    }
}

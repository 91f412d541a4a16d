package io.stageflow.cluster.transport;

import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}. {@code maxBacklogBytes} bounds the unsent bytes to all peers together;
 * without {@code tls}, connections are neither encrypted nor authenticated.
 */
public record TransportConfig(
        String clusterId,
        int nodeId,
        long maxBacklogBytes,
        @Nullable Supplier<Tls> tls) {
    /** For mutual TLS, {@code serverContext} must require a client certificate. */
    public record Tls(SslContext serverContext, SslContext clientContext) {}
}

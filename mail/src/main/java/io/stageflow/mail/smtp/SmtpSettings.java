package io.stageflow.mail.smtp;

import io.stageflow.mail.net.IpRange;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The settings of an {@link SmtpServer}. {@code hostname} appears in the greeting and in Received headers. Connections
 * from {@code loadBalancers}, and no others, start with a PROXY protocol header.
 */
public record SmtpSettings(
        InetSocketAddress listenAddress,
        String hostname,
        long maxMessageSizeBytes,
        int maxConnectionCount,
        List<IpRange> trustedRelays,
        List<IpRange> loadBalancers,
        EdgeSettings edge) {
    public static final long DEFAULT_MAX_MESSAGE_SIZE_BYTES = 50L << 20;
    public static final int DEFAULT_MAX_CONNECTION_COUNT = 10_000;

    public SmtpSettings(
            InetSocketAddress listenAddress,
            String hostname,
            long maxMessageSizeBytes,
            int maxConnectionCount,
            List<IpRange> trustedRelays,
            List<IpRange> loadBalancers) {
        this(
                listenAddress,
                hostname,
                maxMessageSizeBytes,
                maxConnectionCount,
                trustedRelays,
                loadBalancers,
                EdgeSettings.NONE);
    }

    public SmtpSettings {
        trustedRelays = List.copyOf(trustedRelays);
        loadBalancers = List.copyOf(loadBalancers);
        if (!hostname.matches("[A-Za-z0-9._:\\[\\]-]{1,255}")) {
            throw new IllegalArgumentException("hostname=%s is not a domain name".formatted(hostname));
        }
        if (listenAddress.isUnresolved()) {
            throw new IllegalArgumentException("listenAddress=%s is not resolved".formatted(listenAddress));
        }
        if (maxMessageSizeBytes <= 0 || maxConnectionCount <= 0) {
            throw new IllegalArgumentException("maxMessageSizeBytes=%d and maxConnectionCount=%d must be positive"
                    .formatted(maxMessageSizeBytes, maxConnectionCount));
        }
    }
}

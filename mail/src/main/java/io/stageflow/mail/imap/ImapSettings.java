package io.stageflow.mail.imap;

import java.util.List;
import io.stageflow.mail.net.IpRange;

import io.stageflow.mail.smtp.SmtpSettings;
import java.net.InetSocketAddress;

/**
 * The settings of an {@link ImapServer}. {@code maxMessageSizeBytes} limits APPEND. With {@code usesImplicitTls}, as on
 * port 993, each connection starts with a TLS handshake. Connections from {@code loadBalancers} start with a PROXY header.
 */
public record ImapSettings(
        InetSocketAddress listenAddress, long maxMessageSizeBytes, int maxConnectionCount, boolean usesImplicitTls, List<IpRange> loadBalancers) {
    public ImapSettings {
        if (maxMessageSizeBytes <= 0 || maxConnectionCount <= 0) {
            throw new IllegalArgumentException("maxMessageSizeBytes=%d and maxConnectionCount=%d must be positive"
                    .formatted(maxMessageSizeBytes, maxConnectionCount));
        }
    }

    public static ImapSettings createDefault(InetSocketAddress listenAddress) {
        return new ImapSettings(
                listenAddress,
                SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES,
                SmtpSettings.DEFAULT_MAX_CONNECTION_COUNT,
                false, List.of());
    }
}

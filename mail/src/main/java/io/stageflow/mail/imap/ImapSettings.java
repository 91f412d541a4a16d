package io.stageflow.mail.imap;

import io.stageflow.mail.net.IpRange;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The settings of an {@link ImapServer}. {@code maxMessageSizeBytes} limits APPEND. With {@code usesImplicitTls}, as on
 * port 993, each connection starts with a TLS handshake. Connections from {@code loadBalancers} start with a PROXY
 * header.
 */
public record ImapSettings(
        InetSocketAddress listenAddress,
        long maxMessageSizeBytes,
        boolean usesImplicitTls,
        List<IpRange> loadBalancers,
        char hierarchyDelimiter,
        Protocol protocol,
        LoginMethods loginMethods) {
    /** What the listener speaks. */
    public enum Protocol {
        IMAP,
        MANAGE_SIEVE,
        /** Scripts may also use redirect and vacation. */
        MANAGE_SIEVE_WITH_SMARTHOST
    }

    public ImapSettings(
            InetSocketAddress listenAddress,
            long maxMessageSizeBytes,
            boolean usesImplicitTls,
            List<IpRange> loadBalancers,
            char hierarchyDelimiter) {
        this(
                listenAddress,
                maxMessageSizeBytes,
                usesImplicitTls,
                loadBalancers,
                hierarchyDelimiter,
                Protocol.IMAP,
                LoginMethods.PASSWORD_ONLY);
    }

    public ImapSettings {
        if (maxMessageSizeBytes <= 0) {
            throw new IllegalArgumentException("maxMessageSizeBytes=" + maxMessageSizeBytes + " must be positive");
        }
    }

    FolderNames getFolderNames() {
        return new FolderNames(hierarchyDelimiter);
    }
}

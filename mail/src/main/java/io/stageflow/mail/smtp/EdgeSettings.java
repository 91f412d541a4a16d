package io.stageflow.mail.smtp;

import io.stageflow.mail.sender.DnsBlocklists;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The optional settings of an {@link SmtpServer} on an MX address or behind one.
 *
 * @param lmtpAddress where trusted relays deliver with LMTP
 * @param relayAuthservId empty, or the id of the Authentication-Results that trusted relays remove from new mail
 * @param scansBeforeReply whether the graph's scan stage decides the reply to a message
 */
public record EdgeSettings(
        @Nullable InetSocketAddress lmtpAddress,
        String relayAuthservId,
        DnsBlocklists.Options blocklists,
        boolean scansBeforeReply) {
    public static final EdgeSettings NONE = new EdgeSettings(null, "", DnsBlocklists.Options.NONE, false);

    boolean hasBlocklists() {
        return !blocklists.lists().isEmpty();
    }
}

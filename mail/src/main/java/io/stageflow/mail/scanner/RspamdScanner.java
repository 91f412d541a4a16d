package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.net.IDN;
import java.net.SocketAddress;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Scores with Rspamd's {@code /checkv2}. The request carries the client address and the envelope for SPF, DKIM and
 * DMARC. It is written directly, because the JDK's HTTP client has no Unix sockets.
 */
public record RspamdScanner(SocketAddress address) implements ExternalScanner {
    private static final Set<String> JUNK_ACTIONS =
            Set.of("add header", "rewrite subject", "reject", "quarantine", "discard");

    @Override
    public Verdict scanMessage(Envelope envelope, Body body) throws IOException {
        String response = DaemonCall.sendRequest(address, DaemonCall.computeTimeoutMillis(body), output -> {
            output.write(formatRequestHead(envelope, body).getBytes(UTF_8));
            try (InputStream content = body.openStream()) {
                content.transferTo(output);
            }
        });
        int headEndIndex = response.indexOf("\r\n\r\n");
        if (!response.startsWith(" 200 ", "HTTP/1.1".length()) || headEndIndex < 0) {
            throw new IOException(
                    "Rspamd responded: " + response.lines().findFirst().orElse(""));
        }
        JsonNode result = JsonMapper.shared().readTree(response.substring(headEndIndex));
        boolean isJunk = JUNK_ACTIONS.contains(result.required("action").asString());
        return new Verdict(
                isJunk,
                String.format(
                        Locale.ROOT,
                        "X-Rspamd-Status: %s, score=%.1f",
                        isJunk ? "Yes" : "No",
                        result.required("score").asDouble()));
    }

    @Override
    public void pingDaemon() throws IOException {
        DaemonCall.expectPong(address, "GET /ping HTTP/1.0\r\n\r\n");
    }

    /** Rspamd 3.4 ignores an address that is not ASCII, which would exempt its domain from SPF. */
    private static String convertToAscii(String address) {
        int domainIndex = address.lastIndexOf('@') + 1;
        String domain = address.substring(domainIndex);
        try {
            domain = IDN.toASCII(domain, IDN.ALLOW_UNASSIGNED);
        } catch (IllegalArgumentException _) {
            // Not a domain name, so it has no SPF record.
        }
        return (address.substring(0, domainIndex) + domain).replaceAll("\\P{ASCII}", "?");
    }

    /** The SMTP parser has rejected control characters in all these values. */
    private static String formatRequestHead(Envelope envelope, Body body) {
        return "POST /checkv2 HTTP/1.0\r\nContent-Length: " + body.getSizeBytes() + "\r\nIP: "
                + NetUtil.bytesToIpAddress(envelope.getClientAddress().toByteArray())
                + "\r\nHelo: " + envelope.getHeloName() + "\r\nFrom: <" + convertToAscii(envelope.getReversePath())
                + ">\r\n"
                + envelope.getRecipientsList().stream()
                        .map(recipient -> "Rcpt: <" + convertToAscii(recipient) + ">\r\n")
                        .collect(Collectors.joining())
                + "\r\n";
    }
}

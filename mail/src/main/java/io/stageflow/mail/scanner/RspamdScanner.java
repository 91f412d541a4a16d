package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.SmtpAction;
import io.stageflow.mail.score.Verdicts;
import java.io.IOException;
import java.io.InputStream;
import java.net.IDN;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Scores with Rspamd's {@code /checkv2}. The request carries the client address and the envelope for SPF, DKIM and
 * DMARC. It is written directly, because the JDK's HTTP client has no Unix sockets.
 *
 * @param hostname the name of this server in Authentication-Results
 * @param clientHostnames looks up the verified host name of a client
 */
public record RspamdScanner(Daemon daemon, String hostname, Function<InetAddress, Optional<String>> clientHostnames)
        implements ExternalScanner {
    private static final Set<String> INBOX_ACTIONS = Set.of("no action", "greylist");
    private static final String WITHOUT_DEFERRAL_HEADER =
            "Settings: {symbols_disabled=[\"GREYLIST_CHECK\",\"GREYLIST_SAVE\",\"RATELIMIT_CHECK\",\"RATELIMIT_UPDATE\"]}\r\n";
    /** Rspamd closes a connection whose request head exceeds 80 KiB. */
    private static final int MAX_REQUEST_HEAD_LENGTH = 60 * 1024;
    /** The field is stored once per recipient, and a sender controls its length through the number of signatures. */
    private static final int MAX_AUTHENTICATION_RESULTS_LENGTH = 4096;

    private static final int MAX_RESULT_LENGTH = 1024;
    private static final int MAX_LINE_LENGTH = 76;
    private static final Pattern SEPARATOR = Pattern.compile("[^\\w .:-]");

    public RspamdScanner(
            SocketAddress address, String hostname, Function<InetAddress, Optional<String>> clientHostnames) {
        this(new Daemon(address, Daemon.DEFAULT_SCAN_TIMEOUT), hostname, clientHostnames);
    }

    @Override
    public Duration getScanTimeout() {
        return daemon.getScanTimeout();
    }

    @Override
    public boolean needsScan(Envelope envelope) {
        return envelope.getFindings().getRspamdResult().isEmpty();
    }

    @Override
    public void scanMessage(Envelope envelope, Body body, Verdicts verdicts) throws IOException {
        String requestHead = formatRequestHead(envelope, body);
        JsonNode result = sendRequest(requestHead, body);
        if (!envelope.getIsBeforeReply() && result.required("action").asString().equals("soft reject")) {
            // An accepted message cannot be deferred, and this action hides the verdict. The first request has no
            // Settings header, because that would override the operator's own low-priority settings rules.
            result = sendRequest(requestHead + WITHOUT_DEFERRAL_HEADER, body);
        }
        boolean isSpam = !INBOX_ACTIONS.contains(result.required("action").asString());
        double score = result.required("score").asDouble();
        verdicts.setSpamVerdict(isSpam, score);
        verdicts.setField(Verdicts.Field.RSPAMD_STATUS, Verdicts.formatStatus(isSpam, score));
        verdicts.setField(Verdicts.Field.RSPAMD_RESULT, formatResult(result, envelope.getScanId()));
        verdicts.setSmtpAction(selectSmtpAction(result));
        for (var header : result.path("milter").path("add_headers").properties()) {
            if (Verdicts.Field.AUTHENTICATION_RESULTS.hasName(header.getKey())) {
                verdicts.setField(
                        Verdicts.Field.AUTHENTICATION_RESULTS, formatAuthenticationResults(header.getValue()));
            }
        }
    }

    @Override
    public String toString() {
        return "Rspamd at " + daemon;
    }

    @Override
    public void pingDaemon() throws IOException {
        daemon.expectPong("GET /ping HTTP/1.0\r\n\r\n");
    }

    private JsonNode sendRequest(String requestHead, Body body) throws IOException {
        String response = daemon.sendScanRequest(body, output -> {
            output.write((requestHead + "\r\n").getBytes(UTF_8));
            try (InputStream content = body.openStream()) {
                content.transferTo(output);
            }
        });
        int headEndIndex = response.indexOf("\r\n\r\n");
        if (!response.startsWith(" 200 ", "HTTP/1.1".length()) || headEndIndex < 0) {
            throw new IOException(
                    "Rspamd responded: " + response.lines().findFirst().orElse(""));
        }
        return JsonMapper.shared().readTree(response.substring(headEndIndex));
    }

    /** The score keeps the action {@code greylist} after the sender has retried, which the greylist module reports. */
    private static SmtpAction selectSmtpAction(JsonNode result) {
        JsonNode greylistOptions = result.path("symbols").path("GREYLIST").path("options");
        return switch (result.required("action").asString()) {
            case "reject" -> SmtpAction.REJECT;
            case "soft reject" -> SmtpAction.DEFER;
            case "greylist" ->
                greylistOptions
                                .valueStream()
                                .anyMatch(option -> option.asString("").startsWith("pass"))
                        ? SmtpAction.ACCEPT
                        : SmtpAction.DEFER;
            default -> SmtpAction.ACCEPT;
        };
    }

    /** Lists the symbols with the largest effect first. Their options can name other recipients, and are omitted. */
    private static String formatResult(JsonNode result, String scanId) {
        StringBuilder value =
                new StringBuilder(removeSeparators(result.required("action").asString()) + "; id=" + scanId + ";");
        List<Map.Entry<String, JsonNode>> symbols = result.path("symbols").properties().stream()
                .sorted(Comparator.comparingDouble(
                        symbol -> -Math.abs(symbol.getValue().path("score").asDouble(0))))
                .toList();
        int lineEndIndex = 0;
        for (Map.Entry<String, JsonNode> symbol : symbols) {
            String text = "%s(%s)"
                    .formatted(
                            removeSeparators(symbol.getKey()),
                            Math.round(symbol.getValue().path("score").asDouble(0) * 100) / 100.0);
            if (value.length() + text.length() > MAX_RESULT_LENGTH) {
                return value + " ...";
            }
            if (value.length() + text.length() > lineEndIndex) {
                value.append("\r\n");
                lineEndIndex = value.length() + MAX_LINE_LENGTH;
            }
            value.append(' ').append(text);
        }
        return value.toString();
    }

    private static String removeSeparators(String name) {
        return SEPARATOR.matcher(name).replaceAll("?");
    }

    /** {@code header} is a string, an object with a value, or an array of such objects. It quotes the sender's text. */
    private static String formatAuthenticationResults(JsonNode header) {
        String value = (header.isString() ? header : header.findPath("value")).asString("");
        return value.substring(0, Math.min(value.length(), MAX_AUTHENTICATION_RESULTS_LENGTH))
                .lines()
                .map(line -> line.strip().replaceAll("\\P{Print}", "?"))
                .filter(line -> !line.isEmpty())
                .collect(Collectors.joining("\r\n\t"));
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
    private String formatRequestHead(Envelope envelope, Body body) throws IOException {
        InetAddress clientAddress =
                InetAddress.getByAddress(envelope.getClientAddress().toByteArray());
        StringBuilder head = new StringBuilder("POST /checkv2 HTTP/1.0\r\nContent-Length: " + body.getSizeBytes()
                + "\r\nMTA-Name: " + hostname + "\r\nIP: " + NetUtil.toAddressString(clientAddress)
                + "\r\nHelo: " + envelope.getHeloName() + "\r\nFrom: <" + convertToAscii(envelope.getReversePath())
                + ">\r\n");
        if (!envelope.getScanId().isEmpty()) {
            head.append("Queue-Id: " + envelope.getScanId() + "\r\n");
        }
        clientHostnames.apply(clientAddress).ifPresent(name -> head.append("Hostname: " + name + "\r\n"));
        for (String recipient : envelope.getRecipientsList()) {
            if (head.length() < MAX_REQUEST_HEAD_LENGTH) {
                head.append("Rcpt: <" + convertToAscii(recipient) + ">\r\n");
            }
        }
        return head.toString();
    }
}

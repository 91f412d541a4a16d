package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats the Return-Path and Received headers (RFC 5321 4.4). Owned by one event loop. */
final class TraceHeaders {
    private static final DateTimeFormatter DATE_FORMAT =
            DateTimeFormatter.ofPattern("EEE, d MMM yyyy HH:mm:ss Z", Locale.US).withZone(ZoneOffset.UTC);

    /** The origin of a message; {@code protocol} is a name from RFC 3848 or RFC 6531, such as ESMTPS. */
    record Client(InetAddress address, String heloName, String protocol) {}

    private final String hostname;
    private long formattedEpochSecond = -1;
    private String formattedDate = "";

    TraceHeaders(String hostname) {
        this.hostname = hostname;
    }

    byte[] formatHeaders(Client client, String reversePath, long epochMillis) {
        if (epochMillis / 1000 != formattedEpochSecond) {
            formattedEpochSecond = epochMillis / 1000;
            formattedDate = DATE_FORMAT.format(Instant.ofEpochMilli(epochMillis));
        }
        return ("Return-Path: <" + reversePath + ">\r\nReceived: from " + client.heloName()
                        + (client.address() instanceof Inet6Address ? " ([IPv6:" : " ([")
                        + NetUtil.toAddressString(client.address())
                        + "])\r\n\tby " + hostname + " with " + client.protocol() + "; " + formattedDate + "\r\n")
                .getBytes(UTF_8);
    }
}

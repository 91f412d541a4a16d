package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** Formats the Return-Path and Received headers (RFC 5321 4.4). Owned by one event loop. */
final class TraceHeaders {
    private static final DateTimeFormatter DATE_FORMAT =
            DateTimeFormatter.ofPattern("EEE, d MMM yyyy HH:mm:ss Z", Locale.US).withZone(ZoneOffset.UTC);

    /** The origin of a message; {@code protocol} is a name from RFC 3848 or RFC 6531, such as ESMTPS. */
    record Client(InetAddress address, String heloName, String protocol) {}

    private static final byte[] SEPARATOR_FIELD = "X-Invalid-Header:\r\n".getBytes(UTF_8);

    private final String hostname;
    private long formattedEpochSecond = -1;
    private String formattedDate = "";

    TraceHeaders(String hostname) {
        this.hostname = hostname;
    }

    /**
     * Inserts an empty field before the client's first byte, at {@code index} of {@code content}, if that is white
     * space and would continue the Received field. Returns the number of inserted bytes.
     */
    static int separateContinuationLine(ByteBuf content, int index) {
        if (index == content.writerIndex() || (content.getByte(index) != ' ' && content.getByte(index) != '\t')) {
            return 0;
        }
        byte[] clientBytes = ByteBufUtil.getBytes(content, index, content.writerIndex() - index);
        content.writerIndex(index).writeBytes(SEPARATOR_FIELD).writeBytes(clientBytes);
        return SEPARATOR_FIELD.length;
    }

    /** Names the recipient only if there is one, because all recipients get the same bytes. */
    byte[] formatHeaders(Client client, String reversePath, List<String> recipients, long epochMillis) {
        if (epochMillis / 1000 != formattedEpochSecond) {
            formattedEpochSecond = epochMillis / 1000;
            formattedDate = DATE_FORMAT.format(Instant.ofEpochMilli(epochMillis));
        }
        return ("Return-Path: <" + reversePath + ">\r\nReceived: from " + client.heloName()
                        + (client.address() instanceof Inet6Address ? " ([IPv6:" : " ([")
                        + NetUtil.toAddressString(client.address())
                        + "])\r\n\tby " + hostname + " with " + client.protocol()
                        + (recipients.size() == 1 ? " for <" + recipients.getFirst() + ">; " : "; ") + formattedDate
                        + "\r\n")
                .getBytes(UTF_8);
    }
}

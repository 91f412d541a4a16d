package io.stageflow.mail.smtp;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a relay has said about its own client, with Postfix's XCLIENT or XFORWARD. Null means nothing. */
record ClientAttributes(
        @Nullable InetAddress address, @Nullable String heloName) {
    static final ClientAttributes NONE = new ClientAttributes(null, null);
    static final List<String> XCLIENT_NAMES =
            List.of("NAME", "REVERSE_NAME", "ADDR", "PORT", "PROTO", "HELO", "LOGIN", "DESTADDR", "DESTPORT");
    static final List<String> XFORWARD_NAMES = List.of("NAME", "ADDR", "PORT", "PROTO", "HELO", "IDENT", "SOURCE");

    private static final Pattern XTEXT_ESCAPE = Pattern.compile("\\+(\\p{XDigit}{2})");
    private static final Pattern UNAVAILABLE_VALUE = Pattern.compile("(?i)\\[(UNAVAILABLE|TEMPUNAVAIL)]|");

    /** Returns null unless {@code argument} is a list of {@code NAME=value} with {@code allowedNames}. */
    static @Nullable ClientAttributes parseAttributes(String argument, List<String> allowedNames) {
        InetAddress address = null;
        String heloName = null;
        for (String attribute : argument.split(" +", -1)) {
            String[] parts = attribute.split("=", 2);
            String name = parts[0].toUpperCase(Locale.ROOT);
            if (parts.length < 2 || !allowedNames.contains(name)) {
                return null;
            }
            String value = XTEXT_ESCAPE
                    .matcher(parts[1])
                    .replaceAll(escape ->
                            Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
            if (UNAVAILABLE_VALUE.matcher(value).matches()) {
                if (name.equals("ADDR") && allowedNames.equals(XCLIENT_NAMES)) {
                    // That client would keep the address, and thus the trust, of its proxy.
                    return null;
                }
                continue;
            }
            if (name.equals("HELO")) {
                heloName = CommandParser.sanitizeHeloName(value);
            } else if (name.equals("ADDR")) {
                address = NetUtil.createInetAddressFromIpAddressString(value.replaceFirst("(?i)^IPV6:", ""));
                if (address == null) {
                    return null;
                }
            }
        }
        return new ClientAttributes(address, heloName);
    }

    ClientAttributes overrideWith(ClientAttributes later) {
        return new ClientAttributes(
                later.address == null ? address : later.address, later.heloName == null ? heloName : later.heloName);
    }
}

package io.stageflow.mail.mime;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Extracts the addresses of an address list, without their names, comments and groups. */
public final class AddressLists {
    /** An address that SMTP and a header field can carry without quotes. */
    private static final Pattern PLAIN_ADDRESS = Pattern.compile(
            "(?=.{3,254}$)[^\\p{Cc}\\p{Z}()<>\\[\\]:;@\\\\,\"]++@[\\p{L}\\p{M}\\p{N}-]++(?:\\.[\\p{L}\\p{M}\\p{N}-]++)*+");

    private AddressLists() {}

    /** An address without a domain has no at sign. */
    public static List<String> parseAddresses(String fieldValue) {
        List<String> addresses = new ArrayList<>();
        AddressParser parser = new AddressParser(fieldValue);
        for (AddressParser.Address address = parser.readAddress(); address != null; address = parser.readAddress()) {
            if (address.domain() != null) {
                addresses.add(address.localPart() + (address.domain().isEmpty() ? "" : "@" + address.domain()));
            }
        }
        return addresses;
    }

    /** Returns the address of {@code text}, which may have a name, if it has exactly one and that is plain. */
    public static Optional<String> parseOnlyAddress(String text) {
        List<String> addresses = parseAddresses(text);
        return addresses.stream()
                .filter(address -> addresses.size() == 1 && isPlainAddress(address))
                .findFirst();
    }

    public static boolean isPlainAddress(String address) {
        return PLAIN_ADDRESS.matcher(address).matches();
    }
}

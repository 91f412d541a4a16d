package io.stageflow.mail.directory;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The domains that receive mail, and the address that gets the mail of every postmaster without an entry of its own.
 */
public record LocalDomains(Set<String> names, String postmasterAddress) {
    public LocalDomains {
        names = names.stream().map(Addresses::normalizeAddress).collect(Collectors.toUnmodifiableSet());
        postmasterAddress = Addresses.normalizeAddress(postmasterAddress);
        if (!names.contains(getDomain(postmasterAddress))) {
            throw new IllegalArgumentException(
                    "postmasterAddress=%s is not in one of the domains %s".formatted(postmasterAddress, names));
        }
    }

    boolean containsAddress(String normalizedAddress) {
        return names.contains(getDomain(normalizedAddress));
    }

    /** Returns the keys under which a store may hold the recipient {@code address}, in order of preference. */
    List<String> listLookupKeys(String address) {
        String exact = Addresses.normalizeAddress(address);
        if (!containsAddress(exact)) {
            return exact.equals(Addresses.POSTMASTER) ? List.of(postmasterAddress) : List.of();
        }
        String untagged = Addresses.removePlusTag(exact);
        String catchAll = "@" + getDomain(exact);
        String fallback = untagged.equals(Addresses.POSTMASTER + catchAll) ? postmasterAddress : catchAll;
        return untagged.equals(exact) ? List.of(exact, fallback) : List.of(exact, untagged, fallback);
    }

    private static String getDomain(String address) {
        int atIndex = address.lastIndexOf('@');
        return atIndex < 0 ? "" : address.substring(atIndex + 1);
    }
}

package io.stageflow.mail.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The domains that receive mail, and the address that gets the mail of every postmaster without an entry of its own.
 * The Unicode and the ASCII form of a domain are equivalent.
 */
public final class LocalDomains {
    /** The forms of each form of a domain, starting with itself. */
    private final Map<String, List<String>> formsByDomain = new HashMap<>();

    private final String postmasterAddress;

    /** Whether an alias may have targets in other domains. */
    final boolean canForward;

    public LocalDomains(Set<String> names, String postmasterAddress) {
        this(names, postmasterAddress, /* canForward= */ false);
    }

    public LocalDomains(Set<String> names, String postmasterAddress, boolean canForward) {
        this.canForward = canForward;
        for (String name : names) {
            if (name.matches(".*[\\s;@\"].*")) {
                throw new IllegalArgumentException(
                        "'%s' is not a domain; separate domains with commas".formatted(name));
            }
            String domain = Addresses.normalizeAddress(name);
            List<String> forms = prependForm(domain, Addresses.listSpellings(domain));
            forms.forEach(form -> formsByDomain.put(form, prependForm(form, forms)));
        }
        this.postmasterAddress = Addresses.normalizeAddress(postmasterAddress);
        if (!containsAddress(this.postmasterAddress)) {
            throw new IllegalArgumentException(
                    "postmasterAddress=%s is not in one of the domains %s".formatted(postmasterAddress, names));
        }
    }

    /** Returns the keys under which a store may hold the recipient {@code address}, in order of preference. */
    public List<String> listLookupKeys(String address) {
        String exact = Addresses.normalizeAddress(address);
        if (!containsAddress(exact)) {
            return exact.equals(Addresses.POSTMASTER) ? listSpellings(postmasterAddress) : List.of();
        }
        String untagged = Addresses.removePlusTag(exact);
        String catchAll = "@" + getDomain(exact);
        List<String> keys = new ArrayList<>(listSpellings(exact));
        if (!untagged.equals(exact)) {
            keys.addAll(listSpellings(untagged));
        }
        keys.addAll(listSpellings(untagged.equals(Addresses.POSTMASTER + catchAll) ? postmasterAddress : catchAll));
        return keys;
    }

    Set<String> getSortedNames() {
        return new TreeSet<>(formsByDomain.keySet());
    }

    String getPostmasterAddress() {
        return postmasterAddress;
    }

    boolean containsAddress(String normalizedAddress) {
        return formsByDomain.containsKey(getDomain(normalizedAddress));
    }

    /** Returns {@code normalizedAddress}, and then the same address with each other form of its domain. */
    List<String> listSpellings(String normalizedAddress) {
        List<String> forms = formsByDomain.getOrDefault(getDomain(normalizedAddress), List.of());
        if (forms.size() <= 1) {
            return List.of(normalizedAddress);
        }
        String prefix = normalizedAddress.substring(0, normalizedAddress.lastIndexOf('@') + 1);
        return forms.stream().map(prefix::concat).toList();
    }

    private static List<String> prependForm(String first, List<String> forms) {
        return Stream.concat(Stream.of(first), forms.stream()).distinct().toList();
    }

    private static String getDomain(String address) {
        int atIndex = address.lastIndexOf('@');
        return atIndex < 0 ? "" : address.substring(atIndex + 1);
    }
}

package io.stageflow.mail.directory;

import com.ibm.icu.text.IDNA;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/** The address normalization that every directory shares. */
final class Addresses {
    static final String POSTMASTER = "postmaster";
    static final int MAX_SIZE_BYTES = 254;

    /** IDNA2008. {@code java.net.IDN} would map a sharp s to "ss", which is another domain. */
    private static final IDNA DOMAIN_CONVERTER =
            IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.NONTRANSITIONAL_TO_UNICODE);

    private Addresses() {}

    /** Returns {@code address} with the Unicode form of its domain, and then with the ASCII form. */
    static List<String> listSpellings(String address) {
        int domainIndex = address.lastIndexOf('@') + 1;
        String prefix = address.substring(0, domainIndex);
        String domain = address.substring(domainIndex);
        if (domain.length() > MAX_SIZE_BYTES) {
            return List.of(address);
        }
        return List.of(
                prefix + DOMAIN_CONVERTER.nameToUnicode(domain, new StringBuilder(), new IDNA.Info()),
                prefix + DOMAIN_CONVERTER.nameToASCII(domain, new StringBuilder(), new IDNA.Info()));
    }

    /** Returns {@code address} in lower case and Unicode normalization form C, without quotes around the local part. */
    static String normalizeAddress(String address) {
        String unquoted = address.startsWith("\"") ? address.replaceFirst("^\"(.+)\"@", "$1@") : address;
        return Normalizer.normalize(unquoted.toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
    }

    /** Returns {@code address} without the part from the first plus sign to the at sign. */
    static String removePlusTag(String address) {
        int plusIndex = address.indexOf('+');
        int atIndex = address.lastIndexOf('@');
        return plusIndex > 0 && plusIndex < atIndex
                ? address.substring(0, plusIndex) + address.substring(atIndex)
                : address;
    }
}

package io.stageflow.mail.directory;

import java.text.Normalizer;
import java.util.Locale;

/** The address normalization that every directory shares. */
final class Addresses {
    static final String POSTMASTER = "postmaster";

    private Addresses() {}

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

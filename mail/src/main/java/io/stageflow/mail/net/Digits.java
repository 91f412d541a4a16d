package io.stageflow.mail.net;

/** Checks the numbers in clients' commands. */
public final class Digits {
    private Digits() {}

    /** Whether {@code text} is one or more ASCII digits. {@link Long#parseLong} also takes a sign and other digits. */
    public static boolean isDecimal(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return !text.isEmpty();
    }
}

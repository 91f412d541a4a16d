package io.stageflow.mail.sieve;

import java.util.Arrays;

/** The comparators of RFC 4790. */
enum Collation {
    OCTET("i;octet"),
    ASCII_CASEMAP("i;ascii-casemap"),
    ASCII_NUMERIC("i;ascii-numeric");

    final String sieveName;

    Collation(String sieveName) {
        this.sieveName = sieveName;
    }

    char foldCharacter(char character) {
        return this == ASCII_CASEMAP && character >= 'a' && character <= 'z' ? (char) (character - 32) : character;
    }

    int compareTexts(String left, String right) {
        if (this == ASCII_NUMERIC) {
            return compareNumbers(left, right);
        }
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            int difference = foldCharacter(left.charAt(index)) - foldCharacter(right.charAt(index));
            if (difference != 0) {
                return difference;
            }
        }
        return left.length() - right.length();
    }

    /** A text that does not start with a digit is greater than all numbers. */
    private static int compareNumbers(String left, String right) {
        if (!startsWithDigit(left) || !startsWithDigit(right)) {
            return Boolean.compare(startsWithDigit(right), startsWithDigit(left));
        }
        int[] leftDigits = readSignificantDigits(left);
        int[] rightDigits = readSignificantDigits(right);
        return leftDigits.length != rightDigits.length
                ? leftDigits.length - rightDigits.length
                : Arrays.compare(leftDigits, rightDigits);
    }

    private static boolean startsWithDigit(String text) {
        return !text.isEmpty() && isDigit(text.charAt(0));
    }

    private static int[] readSignificantDigits(String text) {
        return text.chars()
                .takeWhile(Collation::isDigit)
                .dropWhile(digit -> digit == '0')
                .toArray();
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }
}

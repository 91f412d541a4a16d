package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;
import java.util.BitSet;

/**
 * A LIST pattern, in which {@code *} stands for any text and {@code %} for any text within one level.
 *
 * <p>It runs as a bit-parallel automaton, which reads each character of a name once. Bit {@code n} of a state says that
 * the first {@code n} literal characters of the pattern have matched, and a wildcard is a loop on that bit.
 */
final class ListPattern {
    private static final String INBOX = Folders.INBOX.getName();
    private static final int CHARACTER_COUNT = 256;

    /** By word and character: the bits that the character advances. */
    private final long[][] literalBits;

    private final long[] asteriskBits;
    private final long[] wildcardBits;
    private final int literalCount;

    /** {@code pattern} has one character per byte. */
    ListPattern(String pattern) {
        int wordCount = pattern.length() / Long.SIZE + 1;
        literalBits = new long[wordCount][CHARACTER_COUNT];
        asteriskBits = new long[wordCount];
        wildcardBits = new long[wordCount];
        int bitIndex = 0;
        for (int index = 0; index < pattern.length(); index++) {
            char symbol = pattern.charAt(index);
            int word = bitIndex / Long.SIZE;
            long bit = 1L << (bitIndex % Long.SIZE);
            if (symbol == '*' || symbol == '%') {
                wildcardBits[word] |= bit;
                asteriskBits[word] |= symbol == '*' ? bit : 0;
            } else {
                literalBits[word][symbol] |= bit;
                bitIndex++;
            }
        }
        literalCount = bitIndex;
    }

    /** Returns the lengths of the non-empty prefixes of {@code name} that match. */
    BitSet matchPrefixes(String name) {
        int inboxLength = name.equals(INBOX) || name.startsWith(INBOX + "/") ? INBOX.length() : 0;
        BitSet lengths = new BitSet(name.length() + 1);
        long[] state = new long[literalCount / Long.SIZE + 1];
        state[0] = 1;
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            char alternative = index < inboxLength ? Character.toLowerCase(character) : character;
            long[] loopBits = character == '/' ? asteriskBits : wildcardBits;
            long carry = 0;
            for (int word = 0; word < state.length; word++) {
                long advancing = character < CHARACTER_COUNT
                        ? state[word] & (literalBits[word][character] | literalBits[word][alternative])
                        : 0;
                state[word] = (state[word] & loopBits[word]) | (advancing << 1) | carry;
                carry = advancing >>> (Long.SIZE - 1);
            }
            if ((state[state.length - 1] & (1L << (literalCount % Long.SIZE))) != 0) {
                lengths.set(index + 1);
            }
        }
        return lengths;
    }
}

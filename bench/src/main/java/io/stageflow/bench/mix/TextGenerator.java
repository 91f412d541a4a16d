package io.stageflow.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Builds one ASCII message. Word frequencies follow Zipf's law with a steeper tail, so the vocabulary keeps growing.
 * The constants are fitted to the SpamAssassin corpus: see {@code journal/load-generator.md}.
 */
public final class TextGenerator {
    private static final List<String> COMMON_WORDS = List.of(
            ("the of and to a in is that for it you was with on as have be at this not are or from by but we an they "
                            + "will all your can if there one has more about would so what when which out up their time do my been like just some new our no other people")
                    .split(" ", -1));
    private static final String CONSONANTS = "ttttnnnsssrrrhlllddccmmpfgwybvkx";
    private static final String VOWELS = "eeeeeeeeeaaaaaaoooooiiiiiuuyrnls";
    private static final int HEAD_WORD_COUNT = 12_000;
    private static final double TAIL_PROBABILITY = 0.1;
    /** A text repeats its own words, and the more so the longer it is: half of them after this many. */
    private static final double HALF_REPEAT_WORD_COUNT = 1_700;

    private static final double MIN_REPEAT_PROBABILITY = 0.2;
    private static final int LINE_LENGTH = 68;
    private static final byte[][] HEAD_WORDS = IntStream.range(0, HEAD_WORD_COUNT)
            .mapToObj(TextGenerator::spellWord)
            .toArray(byte[][]::new);
    /** The quantiles of Zipf's law over the head, which replace a call of {@code Math.pow} per word. */
    private static final int[] HEAD_RANKS = IntStream.range(0, 1 << 17)
            .map(index -> (int) Math.pow(HEAD_WORD_COUNT, index / (double) (1 << 17)) - 1)
            .toArray();

    private final SplittableRandom random;
    private final IntArrayList usedRanks = new IntArrayList(256);
    private byte[] bytes;
    private int length;

    TextGenerator(SplittableRandom random, int capacityBytes) {
        this.random = random;
        this.bytes = new byte[capacityBytes];
    }

    /** Returns a word of the head by its frequency, but none of the most common ones, for which nobody searches. */
    public static String drawSearchWord(SplittableRandom random) {
        double rank = Math.exp(random.nextDouble(Math.log(COMMON_WORDS.size()), Math.log(HEAD_WORD_COUNT)));
        return new String(spellWord((int) Math.round(rank)), UTF_8);
    }

    String drawWord() {
        return new String(drawWordBytes(), UTF_8);
    }

    /** Returns an identifier of {@code characterCount} random characters, 12 at most. */
    String drawIdentifier(int characterCount) {
        return Long.toString(random.nextLong(1L << 62, Long.MAX_VALUE), Character.MAX_RADIX)
                .substring(12 - characterCount, 12);
    }

    void appendText(String text) {
        appendBytes(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    void appendBytes(byte[] source) {
        if (length + source.length >= bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + source.length));
        }
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
    }

    /** Appends lines of about {@code sizeBytes} in total. None starts with a dot. */
    void appendLines(int sizeBytes) {
        for (int endLength = length + sizeBytes; length < endLength; ) {
            for (int lineEnd = Math.min(endLength, length + LINE_LENGTH); length < lineEnd; ) {
                appendBytes(drawWordBytes());
                bytes[length++] = ' ';
            }
            appendBytes(drawWordBytes());
            appendText(random.nextInt(3) == 0 ? ".\r\n" : "\r\n");
        }
    }

    int getLength() {
        return length;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    private byte[] drawWordBytes() {
        double newProbability = (1 - MIN_REPEAT_PROBABILITY) / (1 + usedRanks.size() / HALF_REPEAT_WORD_COUNT);
        double choice = random.nextDouble();
        int rank;
        if (choice > newProbability && !usedRanks.isEmpty()) {
            rank = usedRanks.getInt((int) (random.nextDouble() * usedRanks.size()));
        } else if (choice < newProbability * TAIL_PROBABILITY) {
            rank = (int) (HEAD_WORD_COUNT / (1 - random.nextDouble()));
        } else {
            rank = HEAD_RANKS[random.nextInt(HEAD_RANKS.length)];
        }
        usedRanks.add(rank);
        return rank < HEAD_WORD_COUNT ? HEAD_WORDS[rank] : spellWord(rank);
    }

    private static byte[] spellWord(int rank) {
        if (rank < COMMON_WORDS.size()) {
            return COMMON_WORDS.get(rank).getBytes(UTF_8);
        }
        SplittableRandom letters = new SplittableRandom(rank);
        byte[] word = new byte[(rank < 300 ? 3 : rank < HEAD_WORD_COUNT ? 5 : 6) + letters.nextInt(4)];
        for (int index = 0; index < word.length; index++) {
            word[index] =
                    (byte) ((index + rank) % 2 == 0 ? CONSONANTS : VOWELS).charAt(letters.nextInt(VOWELS.length()));
        }
        return word;
    }
}

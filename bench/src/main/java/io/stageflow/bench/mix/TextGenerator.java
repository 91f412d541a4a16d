package io.stageflow.bench.mix;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Produces text whose word frequencies follow Zipf's law with a steeper tail, so the vocabulary keeps growing. */
final class TextGenerator {
    private static final List<String> COMMON_WORDS = List.of(
            ("the of and to a in is that for it you was with on as have be at this not are or from by but we an they "
                            + "will all your can if there one has more about would so what when which out up their time do my been like just some new our no other people")
                    .split(" ", -1));
    private static final List<String> SYLLABLES =
            List.of(("re con ter in de al pro ti ma er com an ex lo ver di ent ca mi or per sta ing ly "
                            + "un ra ble ne ted po ful sion")
                    .split(" ", -1));
    private static final int HEAD_WORD_COUNT = 10_000;
    private static final double TAIL_PROBABILITY = 0.1;
    /** Real text repeats its own topic words. */
    private static final double REPEAT_PROBABILITY = 0.25;

    private static final int LINE_LENGTH = 68;
    private static final List<String> HEAD_WORDS = IntStream.range(0, HEAD_WORD_COUNT)
            .mapToObj(TextGenerator::spellWord)
            .toList();

    private final SplittableRandom random;
    private final List<String> usedWords = new ArrayList<>();

    TextGenerator(SplittableRandom random) {
        this.random = random;
    }

    String drawWord() {
        double choice = random.nextDouble();
        if (choice < REPEAT_PROBABILITY && !usedWords.isEmpty()) {
            return usedWords.get(random.nextInt(usedWords.size()));
        }
        usedWords.add(
                choice > 1 - TAIL_PROBABILITY
                        ? spellWord((int) (HEAD_WORD_COUNT / (1 - random.nextDouble())))
                        : HEAD_WORDS.get((int) Math.pow(HEAD_WORD_COUNT, random.nextDouble()) - 1));
        return usedWords.getLast();
    }

    /** Appends lines of about {@code sizeBytes} in total. */
    void appendLines(StringBuilder target, int sizeBytes) {
        for (int endLength = target.length() + sizeBytes; target.length() < endLength; ) {
            for (int lineEnd = target.length() + LINE_LENGTH; target.length() < lineEnd; ) {
                target.append(drawWord()).append(' ');
            }
            target.append(drawWord()).append(random.nextInt(3) == 0 ? ".\r\n" : "\r\n");
        }
    }

    private static String spellWord(int rank) {
        if (rank < COMMON_WORDS.size()) {
            return COMMON_WORDS.get(rank);
        }
        StringBuilder word = new StringBuilder();
        for (int rest = rank; rest > 0; rest /= SYLLABLES.size()) {
            word.append(SYLLABLES.get(rest % SYLLABLES.size()));
        }
        return word.toString();
    }
}

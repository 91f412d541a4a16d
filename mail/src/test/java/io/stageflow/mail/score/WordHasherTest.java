package io.stageflow.mail.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WordHasherTest {
    private static final Pattern WORD = Pattern.compile("[a-z0-9äя$%!']*[語a-z0-9äя$%!']");

    /** Stored models depend on this definition. */
    @Property(tries = 300, seed = "1")
    void hashesWordsAsNumbersInBase129ForAnyChunkSize(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        char[] text = new char[random.nextInt(6000)];
        int wordLength = random.nextInt(1, 12);
        int asciiRunLength = 2 << random.nextInt(13);
        for (int index = 0; index < text.length; index++) {
            text[index] = random.nextInt(asciiRunLength) == 0
                    ? "Äя語€".charAt(random.nextInt(4))
                    : (char) (random.nextInt(wordLength) == 0 ? random.nextInt(128) : random.nextInt('a', 'z' + 1));
        }
        FeatureSet expected = new FeatureSet();
        WORD.matcher(new String(text).toLowerCase(Locale.ROOT))
                .results()
                .forEach(word -> expected.addFeature(word.group()
                                .chars()
                                .reduce(0, (hash, digit) -> hash * (digit == '語' ? 1 : 129) + digit)
                        + 7));

        FeatureSet actual = new FeatureSet();
        WordHasher hasher = new WordHasher(actual);
        int chunkLength = random.nextInt(1, 2 << random.nextInt(13));
        for (int start = 0; start < text.length; start += chunkLength) {
            hasher.addText(7, text, start, Math.min(text.length, start + chunkLength));
        }
        hasher.endText(7);

        assertThat(actual.copySortedIndexes()).isEqualTo(expected.copySortedIndexes());
    }
}

package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListPatternTest {
    private final Random random = new Random(1);

    @Test
    void matchesTheSamePrefixesAsRegularExpression() {
        for (int round = 0; round < 5000; round++) {
            // The common prefix moves the wildcards across the words of the state.
            String prefix = createText("ab/", random.nextInt(140));
            String pattern = prefix + createText("ab/*%", random.nextInt(7));
            String name = prefix + createText("ab/", random.nextInt(10));
            Pattern expression = Pattern.compile(pattern.replace("*", ".*").replace("%", "[^/]*"));
            assertThat(new ListPattern(pattern).matchPrefixes(name).stream().toArray())
                    .as("pattern=%s name=%s", pattern, name)
                    .isEqualTo(IntStream.rangeClosed(1, name.length())
                            .filter(length -> expression
                                    .matcher(name.substring(0, length))
                                    .matches())
                            .toArray());
        }
    }

    @Test
    void ignoresCaseOnlyInInbox() {
        assertThat(new ListPattern("inb%/a").matchPrefixes("INBOX/a").stream()).containsExactly(7);
        assertThat(new ListPattern("inb%/a").matchPrefixes("INBOX/A").stream()).isEmpty();
        assertThat(new ListPattern("inb%").matchPrefixes("INBOXES").stream()).isEmpty();
    }

    private String createText(String alphabet, int length) {
        return random.ints(length, 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}

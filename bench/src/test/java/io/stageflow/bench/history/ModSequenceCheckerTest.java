package io.stageflow.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first visit has found one message without flags, at the mod-sequence 5. */
class ModSequenceCheckerTest {
    @ParameterizedTest
    @CsvSource({
        "9, 6, true, \\Flagged, 6, ''",
        "9, 5, false, \\Flagged, 6, ''",
        "10, 2, false, '', 2, ''",
        "9, 4, false, '', 5, HIGHESTMODSEQ=4 is below",
        "9, 6, false, \\Flagged, 6, omitted uid=1",
        "9, 6, true, \\Flagged, 5, uid=1 changed",
        "9, 6, true, '', 3, uid=1 changed"
    })
    void findsFallingValuesAndOmittedChanges(
            long uidValidity,
            long highestModSequence,
            boolean isReported,
            String flags,
            long modSequence,
            String expectedViolation) {
        ModSequenceChecker checker = new ModSequenceChecker("INBOX");
        assertThat(checker.checkResponses(createSelection(9, 5, ""), List.of(formatMessage("", 5))))
                .isEmpty();
        String message = formatMessage(flags, modSequence);
        Optional<String> violation = checker.checkResponses(
                createSelection(uidValidity, highestModSequence, isReported ? message : ""), List.of(message));
        assertThat(violation.isEmpty()).isEqualTo(expectedViolation.isEmpty());
        assertThat(violation.orElse("")).contains(expectedViolation);
    }

    private static List<String> createSelection(long uidValidity, long highestModSequence, String change) {
        return List.of(
                "* OK [UIDVALIDITY " + uidValidity + "]", "* OK [HIGHESTMODSEQ " + highestModSequence + "]", change);
    }

    private static String formatMessage(String flags, long modSequence) {
        return "* 1 FETCH (UID 1 FLAGS (" + flags + ") MODSEQ (" + modSequence + "))";
    }
}

package io.stageflow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProviderWorkloadTest {
    @Test
    void resynchronizationMustHaveEveryKeptUid() {
        assertThatCode(() -> ProviderWorkload.requireUids(createResponses(4, 1, 3, 4, 5), 3, 5))
                .doesNotThrowAnyException();
        assertThatIOException()
                .isThrownBy(() -> ProviderWorkload.requireUids(createResponses(3, 5, 6), 3, 5))
                .withMessageContaining("uid=4");
    }

    @Test
    void changesMustIncludeTheSessionsOwnStores() {
        ChangeTracker changes = new ChangeTracker(5, 7);
        changes.recordStore(3, List.of("* 1 FETCH (UID 3 FLAGS () MODSEQ (9))"));
        // This command changed nothing.
        changes.recordStore(4, List.of("* 2 FETCH (UID 4 FLAGS () MODSEQ (2))"));
        assertThat(changes.formatCommand()).contains("CHANGEDSINCE 5 ");
        assertThatIOException()
                .isThrownBy(() -> changes.checkChanges(List.of()))
                .withMessageContaining("uids=[3]");
        assertThatCode(() -> changes.checkChanges(List.of("* 1 FETCH (UID 3 FLAGS () MODSEQ (9))")))
                .doesNotThrowAnyException();
        assertThat(changes.formatCommand()).contains("CHANGEDSINCE 9 ");
    }

    private static List<String> createResponses(int... uids) {
        return IntStream.of(uids)
                .mapToObj(uid -> "* 1 FETCH (UID " + uid + " FLAGS ())")
                .toList();
    }
}

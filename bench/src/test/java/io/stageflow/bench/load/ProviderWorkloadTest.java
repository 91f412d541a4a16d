package io.stageflow.bench.load;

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

    private static List<String> createResponses(int... uids) {
        return IntStream.of(uids)
                .mapToObj(uid -> "* 1 FETCH (UID " + uid + " FLAGS ())")
                .toList();
    }
}

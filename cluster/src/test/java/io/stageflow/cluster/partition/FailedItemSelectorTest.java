package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.partition.FailedItemClient.Item;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedItemSelectorTest {
    @ParameterizedTest
    @ValueSource(strings = {"0-7-0", "0-7-5"})
    void listedIdSelectsOneItem(String requestId) {
        var selector = new FailedItemSelector(FailedItemSelector.formatId(3, createItem(requestId, 1)));

        assertThat(selector.getStartId()).hasToString(requestId);
        assertThat(selector.includesItem(3, createItem(requestId, 1))).isTrue();
        assertThat(selector.includesItem(3, createItem(requestId, 11))).isFalse();
        assertThat(selector.includesItem(4, createItem(requestId, 1))).isFalse();
    }

    @Test
    void requestIdSelectsTheItemsOfThatRequest() {
        var selector = new FailedItemSelector("0-7-5");

        assertThat(selector.includesItem(4, createItem("0-7-5", 2))).isTrue();
        assertThat(selector.includesItem(4, createItem("0-7-50", 2))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0-7-0", "0-7-00", "0-7-5.3", "99999999999-7-5", ""})
    void rejectsAnAmbiguousOrMalformedId(String id) {
        assertThatIllegalArgumentException().isThrownBy(() -> new FailedItemSelector(id));
    }

    private static Item createItem(String requestId, long number) {
        return new Item(MessageId.parseText(requestId), number, "key", "stage", "java.lang.ArithmeticException");
    }
}

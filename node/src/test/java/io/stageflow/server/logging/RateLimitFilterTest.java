package io.stageflow.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class RateLimitFilterTest {
    @Test
    void limitsEachTemplateAndReportsTheSuppressedCount() {
        RateLimitFilter filter = new RateLimitFilter();
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> filter.decide(createEvent("frequent", 50_000)) != FilterReply.DENY))
                .hasSize(20);
        assertThat(filter.decide(createEvent("rare", 50_000))).isEqualTo(FilterReply.NEUTRAL);

        LoggingEvent laterEvent = createEvent("frequent", 60_000);
        assertThat(filter.decide(laterEvent)).isEqualTo(FilterReply.NEUTRAL);
        assertThat(laterEvent.getKeyValuePairs()).containsExactly(new KeyValuePair("suppressed_count", 980L));
    }

    private static LoggingEvent createEvent(String template, long epochMillis) {
        LoggingEvent event = new LoggingEvent();
        event.setMessage(template);
        event.setTimeStamp(epochMillis);
        return event;
    }
}

package io.stageflow.server.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.Objects;
import org.slf4j.event.KeyValuePair;

/** Passes at most 20 events per message template in 10 s. The next event that passes carries the suppressed count. */
public final class RateLimitFilter extends Filter<ILoggingEvent> {
    private static final int MAX_EVENT_COUNT = 20;
    private static final long WINDOW_MILLIS = 10_000;
    // Templates share windows by hash, which bounds the output even if a library formats its own messages.
    private static final int WINDOW_COUNT = 512;

    private final long[] startMillis = new long[WINDOW_COUNT];
    private final long[] eventCounts = new long[WINDOW_COUNT];

    @Override
    public synchronized FilterReply decide(ILoggingEvent event) {
        int index = Math.floorMod(Objects.hash(event.getLoggerName(), event.getMessage()), WINDOW_COUNT);
        if (Math.abs(event.getTimeStamp() - startMillis[index]) >= WINDOW_MILLIS) {
            if (eventCounts[index] > MAX_EVENT_COUNT && event instanceof LoggingEvent mutableEvent) {
                mutableEvent.addKeyValuePair(
                        new KeyValuePair("suppressed_count", eventCounts[index] - MAX_EVENT_COUNT));
            }
            startMillis[index] = event.getTimeStamp();
            eventCounts[index] = 0;
        }
        return ++eventCounts[index] > MAX_EVENT_COUNT ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}

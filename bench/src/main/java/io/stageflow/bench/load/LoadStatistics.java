package io.stageflow.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What the senders measure, in intervals. Thread-safe. */
public final class LoadStatistics {
    /** The events that are counted. */
    public enum Counter {
        /** Scheduled message attempts, retries included. */
        OFFERED,
        ACCEPTED,
        ACCEPTED_BYTES,
        ACCEPTED_SPAM,
        /** Scheduled attempts whose turn on their connection came. */
        ATTEMPTED,
        ATTEMPTED_BYTES,
        ATTEMPTED_SPAM,
        /** Attempts deferred by a reply, to the connection or to the transaction. */
        REFUSED,
        REFUSED_CONNECTIONS,
        /** Attempts whose connection failed or timed out, or whose node already holds too many connections. */
        UNANSWERED,
        /** The attempts on nodes without a fault. */
        HEALTHY_ANSWERED,
        HEALTHY_UNANSWERED,
        /** The first and second attempts of legitimate messages. */
        FIRST_ATTEMPTS,
        FIRST_ATTEMPTS_ACCEPTED,
        SECOND_ATTEMPTS,
        SECOND_ATTEMPTS_ACCEPTED,
        /** The first attempts of senders whose legitimate mail was accepted before. */
        GOOD_HISTORY_ATTEMPTS,
        GOOD_HISTORY_ATTEMPTS_ACCEPTED,
        /** Completed IMAP sessions of readers. */
        SESSIONS,
        /** Those that failed on a node without a fault. */
        FAILED_SESSIONS,
        /** Attempts that the generator could not make, for lack of local ports. */
        NOT_OFFERED
    }

    /** The durations that are measured. */
    public enum Latency {
        /** From the end of the body to the 250. */
        ACKNOWLEDGMENT,
        /** The same on the nodes without a fault. */
        HEALTHY_ACKNOWLEDGMENT,
        /** One command of a reader, on a node without a fault. */
        IMAP_COMMAND,
        /** From the scheduled arrival to the 250. */
        SUBMISSION,
        /** From the 250 until IMAP shows the message, on a sample. Only {@link Interval#fromDeliveries} has it. */
        DELIVERY,
        /** The same for the samples that ended in the interval, whenever they began. */
        COMPLETED_DELIVERY,
        /** From the scheduled arrival until the generator acted on it. */
        GENERATOR_LAG
    }

    /** The delivery latency of one message. */
    public record DeliverySample(long acceptedEpochMillis, long latencyMicros) {}

    /** A summary of one latency. */
    public record Percentiles(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
        static Percentiles summarize(Histogram micros) {
            return new Percentiles(
                    micros.getTotalCount(),
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }

    /** An {@link Interval} as a report stores it, with compressed histograms in Base64. */
    public record EncodedInterval(double seconds, Map<Counter, Long> counts, Map<Latency, String> latencies) {
        public Interval decode() {
            Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
            for (Map.Entry<Latency, String> entry : latencies.entrySet()) {
                try {
                    histograms.put(entry.getKey(), Histogram.fromString(entry.getValue()));
                } catch (DataFormatException exception) {
                    throw new IllegalArgumentException("Malformed histogram of latency=" + entry.getKey(), exception);
                }
            }
            return new Interval(seconds, counts, histograms);
        }
    }

    /** The measurements between two calls of {@link #takeInterval}. */
    public record Interval(double seconds, Map<Counter, Long> counts, Map<Latency, Histogram> latencies) {
        private static final double MAX_GENERATOR_LAG_MILLIS = 500;

        public long getCount(Counter counter) {
            return counts.getOrDefault(counter, 0L);
        }

        public double getRate(Counter counter) {
            return getCount(counter) / seconds;
        }

        /** Returns NaN if {@code total} has no count. */
        public double getRatio(Counter part, Counter total) {
            return (double) getCount(part) / getCount(total);
        }

        public Percentiles getLatency(Latency latency) {
            return Percentiles.summarize(Objects.requireNonNull(latencies.get(latency)));
        }

        /** Combines consecutive or concurrent intervals that together span {@code seconds}. */
        public static Interval combine(List<Interval> intervals, double seconds) {
            Interval total = new Interval(seconds, new EnumMap<>(Counter.class), new EnumMap<>(Latency.class));
            for (Interval interval : intervals) {
                interval.counts.forEach((counter, count) -> total.counts.merge(counter, count, Long::sum));
                interval.latencies.forEach((latency, histogram) -> total.latencies
                        .computeIfAbsent(latency, _ -> new Histogram(2))
                        .add(histogram));
            }
            return total;
        }

        public static Interval fromDeliveries(List<DeliverySample> samples) {
            Histogram histogram = new Histogram(2);
            samples.forEach(sample -> histogram.recordValue(sample.latencyMicros()));
            return new Interval(0, Map.of(), Map.of(Latency.DELIVERY, histogram));
        }

        public EncodedInterval encode() {
            Map<Latency, String> texts = new EnumMap<>(Latency.class);
            latencies.forEach((latency, histogram) -> {
                byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
                int sizeBytes = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
                texts.put(latency, Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, sizeBytes)));
            });
            return new EncodedInterval(seconds, counts, texts);
        }

        /** Whether the generator offered the scheduled load. */
        public boolean isValid() {
            return getLatency(Latency.GENERATOR_LAG).p99Millis() < MAX_GENERATOR_LAG_MILLIS
                    && getCount(Counter.NOT_OFFERED) <= getCount(Counter.OFFERED) / 100;
        }
    }

    private final Map<Counter, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<Latency, Recorder> recorders = new ConcurrentHashMap<>();
    private final Queue<DeliverySample> deliverySamples = new ConcurrentLinkedQueue<>();
    private long intervalStartNanos = System.nanoTime();

    void addCount(Counter counter, long amount) {
        getCounter(counter).add(amount);
    }

    void recordSince(Latency latency, long startNanos) {
        getRecorder(latency).recordValue(Math.max(0, System.nanoTime() - startNanos) / 1_000);
    }

    void recordDelivery(DeliverySample sample) {
        deliverySamples.add(sample);
        getRecorder(Latency.COMPLETED_DELIVERY).recordValue(sample.latencyMicros());
    }

    /** Returns the samples that have ended, which are all of them once the generator is closed. */
    public List<DeliverySample> listDeliverySamples() {
        return List.copyOf(deliverySamples);
    }

    /** Returns the measurements since the previous call. */
    public synchronized Interval takeInterval() {
        long startNanos = intervalStartNanos;
        intervalStartNanos = System.nanoTime();
        return new Interval(
                (intervalStartNanos - startNanos) / 1e9,
                Stream.of(Counter.values())
                        .collect(Collectors.toMap(
                                counter -> counter,
                                counter -> getCounter(counter).sumThenReset())),
                Stream.of(Latency.values())
                        .collect(Collectors.toMap(
                                latency -> latency,
                                latency -> getRecorder(latency).getIntervalHistogram())));
    }

    private LongAdder getCounter(Counter counter) {
        return counters.computeIfAbsent(counter, _ -> new LongAdder());
    }

    private Recorder getRecorder(Latency latency) {
        return recorders.computeIfAbsent(latency, _ -> new Recorder(2));
    }
}

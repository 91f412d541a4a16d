package io.stageflow.server.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last hour of one node's request rates and conditions, in memory. Thread-safe. */
public final class NodeHistory {
    public static final int BUCKET_SECONDS = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeHistory.class);
    private static final long RETENTION_SECONDS = Duration.ofHours(1).toSeconds();
    private static final int MAX_EVENT_COUNT = 200;
    /** A condition starts or ends after this many samples in a row. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** The requests of the {@link #BUCKET_SECONDS} from {@code epochSecond}. */
    public record Bucket(long epochSecond, double acceptedCount, double refusedCount) {
        Bucket addBucket(Bucket other) {
            return new Bucket(epochSecond, acceptedCount + other.acceptedCount, refusedCount + other.refusedCount);
        }
    }

    /** The start or end of a condition. */
    public record Event(long epochSecond, String condition, boolean started) {}

    /** The response of {@code GET /history}, oldest first. */
    public record Listing(List<Bucket> buckets, List<Event> events) {
        /** Adds the buckets, and keeps one of the events that several nodes reported at about the same time. */
        static Listing mergeListings(List<Listing> listings) {
            Map<Long, Bucket> buckets = new TreeMap<>();
            listings.forEach(listing ->
                    listing.buckets.forEach(bucket -> buckets.merge(bucket.epochSecond(), bucket, Bucket::addBucket)));
            Map<String, Event> lastEvents = new HashMap<>();
            List<Event> events = listings.stream()
                    .flatMap(listing -> listing.events.stream())
                    .sorted(Comparator.comparingLong(Event::epochSecond))
                    .filter(event -> {
                        Event last = lastEvents.put(event.condition(), event);
                        return last == null
                                || last.started() != event.started()
                                || event.epochSecond() - last.epochSecond() > BUCKET_SECONDS;
                    })
                    .toList();
            return new Listing(
                    List.copyOf(buckets.values()),
                    events.subList(Math.max(0, events.size() - MAX_EVENT_COUNT), events.size()));
        }
    }

    private final TreeMap<Long, Bucket> buckets = new TreeMap<>();
    private final ArrayDeque<Event> events = new ArrayDeque<>();
    private final Set<String> activeConditions = new HashSet<>();
    private final Map<String, Integer> changedSampleCounts = new HashMap<>();

    /** The counts are those since the previous sample. Logs the start and the end of each condition. */
    synchronized void recordSample(
            long epochSecond, double acceptedCount, double refusedCount, Set<String> conditions) {
        long startSecond = epochSecond - epochSecond % BUCKET_SECONDS;
        buckets.merge(startSecond, new Bucket(startSecond, acceptedCount, refusedCount), Bucket::addBucket);
        buckets.headMap(epochSecond - RETENTION_SECONDS).clear();
        List<String> changed = Stream.concat(conditions.stream(), activeConditions.stream())
                .filter(condition -> conditions.contains(condition) != activeConditions.contains(condition))
                .toList();
        changedSampleCounts.keySet().retainAll(changed);
        for (String condition : changed) {
            if (changedSampleCounts.merge(condition, 1, Integer::sum) == MIN_SAMPLE_COUNT) {
                changedSampleCounts.remove(condition);
                events.add(new Event(epochSecond, condition, conditions.contains(condition)));
                if (activeConditions.remove(condition)) {
                    LOGGER.info("Ended: {}", condition);
                } else {
                    activeConditions.add(condition);
                    LOGGER.warn("Started: {}", condition);
                }
            }
        }
        while (events.size() > MAX_EVENT_COUNT
                || (!events.isEmpty() && events.getFirst().epochSecond() < epochSecond - RETENTION_SECONDS)) {
            events.removeFirst();
        }
    }

    /** Leaves out the bucket that is still being filled. */
    synchronized Listing createListing() {
        return new Listing(
                buckets.values().stream().limit(Math.max(0, buckets.size() - 1)).toList(), List.copyOf(events));
    }
}

package io.stageflow.control.admission;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of requests whose clients wait. Its few classes get equal shares of the cost that the consumer
 * charges. A class is served in arrival order until it has a standing queue, and then newest first: under overload,
 * arrival order would serve every request just before its client times out. The caller removes expired requests. Not
 * thread-safe.
 */
public final class FairLifoQueue<T> {
    /** A shorter wait is a burst, and a longer one a standing queue. */
    public static final Duration BURST_WAIT = Duration.ofSeconds(1);

    private static final class RequestClass<T> {
        final SequencedMap<T, Long> arrivalNanosByRequest = new LinkedHashMap<>();
        long chargedCost;
    }

    private final int classCapacity;
    private final long maxFifoWaitNanos;

    /** Has only classes with requests. The oldest wins a tie, because a class that empties loses its charges. */
    private final Map<String, RequestClass<T>> classesByName = new LinkedHashMap<>();

    /** A class is served newest first while its oldest request has waited longer than {@code maxFifoWait}. */
    public FairLifoQueue(int classCapacity, Duration maxFifoWait) {
        this.maxFifoWaitNanos = maxFifoWait.toNanos();
        this.classCapacity = classCapacity;
    }

    /** Returns false if the class is full. */
    public boolean offerRequest(String className, T request, long nowNanos) {
        RequestClass<T> requestClass = classesByName.get(className);
        if (requestClass == null) {
            requestClass = new RequestClass<>();
            requestClass.chargedCost =
                    classesByName.isEmpty() ? 0 : selectClass().getValue().chargedCost;
            classesByName.put(className, requestClass);
        } else if (requestClass.arrivalNanosByRequest.size() >= classCapacity) {
            return false;
        }
        requestClass.arrivalNanosByRequest.put(request, nowNanos);
        return true;
    }

    /** Removes and returns the next request, or null if there is none. */
    public @Nullable T pollRequest(long nowNanos) {
        if (classesByName.isEmpty()) {
            return null;
        }
        Map.Entry<String, RequestClass<T>> selected = selectClass();
        SequencedMap<T, Long> requests = selected.getValue().arrivalNanosByRequest;
        T request = (nowNanos - requests.firstEntry().getValue() > maxFifoWaitNanos
                        ? requests.lastEntry()
                        : requests.firstEntry())
                .getKey();
        removeRequest(selected.getKey(), request);
        return request;
    }

    /** Has no effect if the request has left the queue. */
    public void removeRequest(String className, T request) {
        classesByName.computeIfPresent(className, (_, requestClass) -> {
            requestClass.arrivalNanosByRequest.remove(request);
            return requestClass.arrivalNanosByRequest.isEmpty() ? null : requestClass;
        });
    }

    public void chargeCost(String className, long cost) {
        RequestClass<T> requestClass = classesByName.get(className);
        if (requestClass != null) {
            requestClass.chargedCost += cost;
        }
    }

    public int getRequestCount() {
        return classesByName.values().stream()
                .mapToInt(requestClass -> requestClass.arrivalNanosByRequest.size())
                .sum();
    }

    public boolean isEmpty() {
        return classesByName.isEmpty();
    }

    private Map.Entry<String, RequestClass<T>> selectClass() {
        return Collections.min(
                classesByName.entrySet(), Comparator.comparingLong(entry -> entry.getValue().chargedCost));
    }
}

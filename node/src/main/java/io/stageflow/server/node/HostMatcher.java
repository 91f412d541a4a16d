package io.stageflow.server.node;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Compares host names and IP addresses. Lookups are concurrent and cached, and have a timeout. Thread-safe. */
final class HostMatcher {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CACHE_DURATION = Duration.ofMinutes(1);

    private record Lookup(long startNanos, CompletableFuture<List<InetAddress>> addresses) {}

    private final Map<String, Lookup> lookups = new ConcurrentHashMap<>();

    /** Returns the {@code candidates} that have the name or an address of {@code host}. */
    List<String> listMatches(String host, List<String> candidates) {
        lookups.values().removeIf(lookup -> System.nanoTime() - lookup.startNanos() > CACHE_DURATION.toNanos());
        candidates.forEach(this::startLookup);
        return candidates.stream()
                .filter(candidate -> candidate.equalsIgnoreCase(host)
                        || !Collections.disjoint(
                                startLookup(host).addresses().join(),
                                startLookup(candidate).addresses().join()))
                .toList();
    }

    private Lookup startLookup(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return new Lookup(System.nanoTime(), CompletableFuture.completedFuture(List.of(literal)));
        }
        // A lookup would pin the carrier of a virtual thread.
        return lookups.computeIfAbsent(
                host,
                _ -> new Lookup(
                        System.nanoTime(),
                        CompletableFuture.supplyAsync(
                                        () -> resolveHost(host),
                                        Thread.ofPlatform().daemon()::start)
                                .completeOnTimeout(List.of(), LOOKUP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)));
    }

    private static List<InetAddress> resolveHost(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}

package io.stageflow.mail.sender;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedResolver;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Resolver;
import org.xbill.DNS.ReverseMap;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.Type;

/** Looks up clients in DNS blocklists (RFC 5782). An address without an answer is not listed. Thread-safe. */
public final class DnsBlocklists {
    /** A zone, and the answers of it that count as a listing. */
    public record Blocklist(Name zone, IpRange answerRange) {
        /** Parses {@code zone} or {@code zone=range}. */
        public static Blocklist parseBlocklist(String text) throws IOException {
            String[] parts = text.split("=", 2);
            String zone = parts[0].strip();
            // The nibbles of an IPv6 address take 64 of a name's 255 bytes.
            if (!zone.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,188}")) {
                throw new IllegalArgumentException("zone=%s is not a domain name".formatted(zone));
            }
            if (zone.matches("[0-9.]+")) {
                throw new IllegalArgumentException(
                        "zone=%s is an address; repeat the zone for each range of answers".formatted(zone));
            }
            IpRange range = parts.length == 2 ? IpRange.parseRange(parts[1]) : LISTING_ANSWERS;
            if (!LISTING_ANSWERS.containsAddress(range.high(), range.low())) {
                throw new IllegalArgumentException("range=%s is not within %s".formatted(range, LISTING_ANSWERS));
            }
            return new Blocklist(Name.fromString(zone, Name.root), range);
        }
    }

    /** Empty {@code resolverAddresses} select the system's. A listed client gets {@code listedClass}. */
    public record Options(List<Blocklist> lists, List<InetSocketAddress> resolverAddresses, SenderClass listedClass) {
        public static final Options NONE = new Options(List.of(), List.of(), SenderClass.BLOCKED);
    }

    private record Answer(boolean isListed, Duration lifetime) {}

    static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private static final IpRange LISTING_ANSWERS = IpRange.parseRange("127.0.0.0/8");
    /** Lists answer with these when they refuse a query, for example one through a public resolver. */
    private static final List<IpRange> ERROR_ANSWERS = List.of(
            IpRange.parseRange("127.255.255.0/24"),
            IpRange.parseRange("127.0.0.0/31"),
            IpRange.parseRange("127.0.0.255"));

    private static final Answer NOT_LISTED = new Answer(false, Duration.ofMinutes(5));
    private static final Answer FAILED = new Answer(false, Duration.ofSeconds(30));
    private static final long MAX_LISTING_SECONDS = 3600;
    private static final int MAX_CACHED_ADDRESS_COUNT = 50_000;
    /** Each query has a socket of its own. */
    private static final int MAX_PENDING_QUERY_COUNT = 512;

    private static final Duration RESOLVER_TIMEOUT = Duration.ofSeconds(3);
    private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

    private final Options options;
    private final Resolver resolver;
    private final Cache<IpRange, Answer> answers = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_ADDRESS_COUNT)
            .expireAfter(Expiry.<IpRange, Answer>writing((_, answer) -> answer.lifetime()))
            .executor(Runnable::run)
            .build();
    private final Map<IpRange, CompletableFuture<Void>> pendingLookups = new ConcurrentHashMap<>();
    private final LongAdder listedCount = new LongAdder();
    private final LongAdder notListedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder skippedCount = new LongAdder();

    public DnsBlocklists(Options options, Metrics metrics) {
        this.options = options;
        resolver = options.resolverAddresses().isEmpty()
                ? new ExtendedResolver()
                : new ExtendedResolver(options.resolverAddresses().stream()
                        .map(DnsBlocklists::createResolver)
                        .toList());
        Map.of("listed", listedCount, "not_listed", notListedCount, "failed", failedCount, "skipped", skippedCount)
                .forEach((result, count) -> metrics.registerCounter(
                        "smtp_blocklist_queries", "Queries of DNS blocklists", count::doubleValue, "result", result));
    }

    private static Resolver createResolver(InetSocketAddress address) {
        Resolver resolver = new SimpleResolver(address);
        resolver.setTimeout(RESOLVER_TIMEOUT);
        return resolver;
    }

    SenderClass getListedClass() {
        return options.listedClass();
    }

    /** Reads only the cache. */
    boolean isListed(IpRange address) {
        Answer answer = answers.getIfPresent(address);
        return answer != null && answer.isListed();
    }

    /** Returns a future that succeeds once the cache has {@code address}, and after {@link #MAX_WAIT} at the latest. */
    CompletableFuture<Void> lookUpAddress(IpRange address) {
        boolean isCached = answers.getIfPresent(address) != null;
        if (isCached) {
            // Some of the lists may not have answered yet.
            return pendingLookups.getOrDefault(address, DONE);
        }
        if (pendingLookups.size() * options.lists().size() >= MAX_PENDING_QUERY_COUNT) {
            skippedCount.add(options.lists().size());
            return DONE;
        }
        CompletableFuture<Void> lookup = new CompletableFuture<>();
        CompletableFuture<Void> earlierLookup = pendingLookups.putIfAbsent(address, lookup);
        if (earlierLookup != null) {
            return earlierLookup;
        }
        CompletableFuture<?>[] queries = options.lists().stream()
                .map(list -> queryList(list, address).thenAccept(answer -> {
                    answers.asMap().merge(address, answer, DnsBlocklists::selectAnswer);
                    if (answer.isListed()) {
                        lookup.complete(null);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(queries).whenComplete((_, _) -> {
            pendingLookups.remove(address);
            lookup.complete(null);
        });
        return lookup.completeOnTimeout(null, MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static Answer selectAnswer(Answer first, Answer second) {
        return first.isListed() || (!second.isListed() && first.equals(FAILED)) ? first : second;
    }

    private CompletableFuture<Answer> queryList(Blocklist list, IpRange address) {
        Name reverseName = ReverseMap.fromAddress(address.toBytes());
        // The last two labels are in-addr.arpa or ip6.arpa.
        String prefix = reverseName
                .relativize(new Name(reverseName, reverseName.labels() - 3))
                .toString();
        Record question = Record.newRecord(Name.fromConstantString(prefix + "." + list.zone()), Type.A, DClass.IN);
        return resolver.sendAsync(Message.newQuery(question))
                .toCompletableFuture()
                .handle((response, failure) -> {
                    Answer answer = failure == null ? readAnswer(list, response) : FAILED;
                    (answer.isListed() ? listedCount : answer.equals(FAILED) ? failedCount : notListedCount)
                            .increment();
                    return answer;
                });
    }

    private static Answer readAnswer(Blocklist list, Message response) {
        if (response.getRcode() != Rcode.NOERROR) {
            return response.getRcode() == Rcode.NXDOMAIN ? NOT_LISTED : FAILED;
        }
        Answer answer = NOT_LISTED;
        for (Record record : response.getSection(Section.ANSWER)) {
            if (record instanceof ARecord addressRecord) {
                IpRange code = IpRange.fromAddress(addressRecord.getAddress());
                if (!LISTING_ANSWERS.containsAddress(code.high(), code.low())
                        || IpRange.isInAnyRange(ERROR_ANSWERS, code.high(), code.low())) {
                    return FAILED;
                }
                if (list.answerRange().containsAddress(code.high(), code.low())) {
                    long seconds = Math.clamp(record.getTTL(), FAILED.lifetime().toSeconds(), MAX_LISTING_SECONDS);
                    answer = new Answer(true, Duration.ofSeconds(seconds));
                }
            }
        }
        return answer;
    }
}

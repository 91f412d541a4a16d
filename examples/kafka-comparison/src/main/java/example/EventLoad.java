package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.server.config.Settings;
import java.io.*;
import java.net.Socket;
import java.net.URI;
import java.net.http.*;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.LongAdder;

/**
 * Offers events at a fixed rate and reports the goodput: the accepted rate times the share of sampled events whose
 * total is readable within 30 s.
 *
 * <p>Arguments: {@code LABEL EVENTS_PER_SECOND SECONDS HOST:PORT...}. The first quarter of the run is not measured.
 */
public final class EventLoad {
    static final String PROBE_PREFIX = "probe-";
    private static final int CONNECTIONS_PER_NODE = 40;
    private static final int MAX_PIPELINE_DEPTH = 1024;
    private static final int PROBES_PER_SECOND = 100;
    private static final long DELIVERY_BOUND_MILLIS = 30_000;
    private static final double ZIPF_RANGE = Math.pow(1_000_000, 0.1) - 1;

    private record Request(String account, long scheduledMillis) {}

    private final long startMillis = System.currentTimeMillis();
    /** Receives a few events from every connection, so that its total reveals a loss or a duplicate. */
    private final String checkAccount = PROBE_PREFIX + startMillis;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService probeExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Semaphore queryPermits = new Semaphore(200, true);
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final Queue<Long> delaysMillis = new ConcurrentLinkedQueue<>();
    private final double rate;
    private final long durationMillis;
    private final List<String> addresses;

    private EventLoad(double rate, long durationMillis, List<String> addresses) {
        this.rate = rate;
        this.durationMillis = durationMillis;
        this.addresses = addresses;
    }

    public static void main(String[] arguments) throws Exception {
        new EventLoad(
                        Double.parseDouble(arguments[1]),
                        1000 * Long.parseLong(arguments[2]),
                        Arrays.stream(arguments).skip(3).toList())
                .runLoad(arguments[0]);
    }

    private void runLoad(String label) throws InterruptedException {
        for (int index = 0; index < CONNECTIONS_PER_NODE * addresses.size(); index++) {
            String address = addresses.get(index % addresses.size());
            executor.execute(() -> runConnection(address));
        }
        Thread.sleep(durationMillis);
        executor.close();
        probeExecutor.close();
        long checkTotal = awaitEventCount(
                checkAccount, getCount("check_accepted"), System.currentTimeMillis() + DELIVERY_BOUND_MILLIS / 3);
        long[] delays =
                delaysMillis.stream().mapToLong(Long::longValue).sorted().toArray();
        double timelyShare = (double) Arrays.stream(delays)
                        .filter(delay -> delay <= DELIVERY_BOUND_MILLIS)
                        .count()
                / delays.length;
        System.out.printf(
                "%s: goodput=%.0f/s timely_share=%.3f median_delay_ms=%d probes=%d check_total=%d %s%n",
                label,
                getCount("status_202") * timelyShare / (durationMillis * 0.75 / 1000),
                timelyShare,
                delays.length == 0 ? 0 : delays[delays.length / 2],
                delays.length,
                checkTotal,
                new TreeMap<>(counts));
    }

    private void addCount(String name, long count) {
        counts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
    }

    private long getCount(String name) {
        return counts.getOrDefault(name, new LongAdder()).sum();
    }

    private void runConnection(String address) {
        BlockingQueue<Request> requests = new ArrayBlockingQueue<>(MAX_PIPELINE_DEPTH);
        try (Socket socket = new Socket()) {
            socket.connect(Settings.resolveAddress(address));
            socket.setTcpNoDelay(true);
            executor.submit(() -> readResponses(socket.getInputStream(), requests));
            writeRequests(new BufferedOutputStream(socket.getOutputStream(), 65536), requests);
            while (!requests.isEmpty()
                    && System.currentTimeMillis() < startMillis + durationMillis + DELIVERY_BOUND_MILLIS) {
                Thread.sleep(100);
            }
        } catch (IOException | InterruptedException _) {
            addCount("failed_connections", 1);
        }
        addCount("unanswered", requests.size());
    }

    private void writeRequests(OutputStream output, BlockingQueue<Request> requests)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom();
        double intervalMillis = 1000 / rate * CONNECTIONS_PER_NODE * addresses.size();
        for (double offsetMillis = 0;
                offsetMillis < durationMillis;
                offsetMillis += intervalMillis * random.nextExponential()) {
            long scheduledMillis = startMillis + (long) offsetMillis;
            while (System.currentTimeMillis() < scheduledMillis) {
                output.flush();
                Thread.sleep(random.nextInt(10, 30));
            }
            double draw = random.nextDouble() * rate / PROBES_PER_SECOND;
            String account = draw < 1
                    ? PROBE_PREFIX + random.nextLong()
                    : draw < 2 ? checkAccount : "account-" + (long) Math.pow(1 + ZIPF_RANGE * random.nextDouble(), 10);
            if (requests.offer(new Request(account, scheduledMillis))) {
                String body = "{\"account\":\"" + account + "\",\"amount\":" + random.nextInt(1_000_000) + "}";
                output.write(("POST /events HTTP/1.1\r\nHost: events\r\nContent-Length: " + body.length() + "\r\n\r\n"
                                + body)
                        .getBytes(UTF_8));
            } else {
                addCount("unsent", 1);
            }
        }
        output.flush();
    }

    /** Finds each status code after the only slash in a response that a digit follows, that of "HTTP/1.1". */
    private Void readResponses(InputStream input, BlockingQueue<Request> requests) throws IOException {
        long statusLineStart = ByteBuffer.wrap("\0\0\0/1.1 ".getBytes(UTF_8)).getLong();
        byte[] buffer = new byte[65536];
        long window = 0;
        for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
            for (int index = 0; index < length; index++) {
                window = window << 8 | (buffer[index] & 0xff);
                if (window >>> 24 == statusLineStart) {
                    recordResponse(
                            requests.remove(), 100 * (window >> 16 & 15) + 10 * (window >> 8 & 15) + (window & 15));
                }
            }
        }
        return null;
    }

    private void recordResponse(Request request, long statusCode) {
        boolean isMeasured = request.scheduledMillis() >= startMillis + durationMillis / 4;
        addCount("status_" + statusCode, isMeasured ? 1 : 0);
        if (statusCode == 202 && request.account().equals(checkAccount)) {
            addCount("check_accepted", 1);
        } else if (statusCode == 202 && isMeasured && request.account().startsWith(PROBE_PREFIX)) {
            probeExecutor.submit(() -> {
                long eventCount =
                        awaitEventCount(request.account(), 1, request.scheduledMillis() + DELIVERY_BOUND_MILLIS);
                addCount("duplicates", Math.max(0, eventCount - 1));
                return delaysMillis.add(
                        eventCount == 0
                                ? DELIVERY_BOUND_MILLIS + 1
                                : System.currentTimeMillis() - request.scheduledMillis());
            });
        }
    }

    private long awaitEventCount(String account, long expectedCount, long deadlineMillis) throws InterruptedException {
        long eventCount = readEventCount(account);
        for (long delayMillis = 250;
                eventCount < expectedCount && System.currentTimeMillis() + delayMillis < deadlineMillis;
                delayMillis = Math.min(2 * delayMillis, 2000)) {
            Thread.sleep(delayMillis);
            eventCount = readEventCount(account);
        }
        return eventCount;
    }

    /** Asks any node except the last, which may be the slow one. */
    private long readEventCount(String account) throws InterruptedException {
        URI uri =
                URI.create("http://" + addresses.get(ThreadLocalRandom.current().nextInt(addresses.size() - 1))
                        + "/totals?account=" + account);
        queryPermits.acquire();
        try {
            HttpResponse<byte[]> response = client.send(
                    HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(5)).build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            return response.statusCode() == 200
                    ? EventTotals.TOTAL.decode(response.body()).eventCount()
                    : 0;
        } catch (IOException _) {
            return 0;
        } finally {
            queryPermits.release();
        }
    }
}

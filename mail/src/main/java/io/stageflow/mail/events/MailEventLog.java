package io.stageflow.mail.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.stageflow.mail.net.IpRange;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.LoggerFactory;

/**
 * Buffers events in memory, and appends them to files of bounded total size and age. Nothing is synced, so a crash
 * loses the last events. Thread-safe.
 */
public final class MailEventLog {
    private static final long MAX_FILE_SIZE_BYTES = 4 << 20;
    private static final long MAX_BYTES_PER_KIND = 256 << 20;
    private static final Duration MAX_RETENTION = Duration.ofDays(7);
    private static final Duration MAX_ROTATION_INTERVAL = Duration.ofHours(1);

    /**
     * The newest matching events, oldest first.
     *
     * @param omittedCount the events of the period that exceeded their rate limit
     */
    public record Result(List<MailEvent> events, long omittedCount, int unreadableFileCount) {}

    private static final class Buffer {
        final List<MailEvent> events = new ArrayList<>();
        int usedCount;
        int omittedCount;
    }

    private final Path directory;
    private final Map<MailEvent.Kind, Buffer> buffers = new EnumMap<>(MailEvent.Kind.class);
    /** Also the lock for changes to the files. */
    private final Map<MailEvent.Kind, File> currentFiles = new EnumMap<>(MailEvent.Kind.class);

    private volatile long retentionMillis = MAX_RETENTION.toMillis();

    public MailEventLog(Path directory) {
        this.directory = directory;
    }

    public void recordEvent(
            MailEvent.Kind kind, InetAddress client, String sender, List<String> recipients, String result) {
        if (reserveCapacity(kind, Math.max(1, recipients.size()))) {
            addEvent(kind, NetUtil.toAddressString(client), sender, recipients, result);
        }
    }

    /** Allocates nothing beyond the rate limit. */
    public void recordRefusedConnection(long addressHigh, long addressLow, String reply) {
        if (reserveCapacity(MailEvent.Kind.REFUSED_CONNECTION, 1)) {
            addEvent(
                    MailEvent.Kind.REFUSED_CONNECTION,
                    new IpRange(addressHigh, addressLow, IpRange.ADDRESS_BIT_COUNT).toString(),
                    "",
                    List.of(),
                    reply);
        }
    }

    /** Writes the buffered events. Call it once a second. */
    public void flushEvents() {
        synchronized (currentFiles) {
            takeBuffers().forEach((kind, buffer) -> {
                try {
                    appendEvents(kind, buffer);
                } catch (IOException failure) {
                    currentFiles.remove(kind);
                    LoggerFactory.getLogger(MailEventLog.class)
                            .warn("Cannot write eventCount={}: {}", buffer.events.size(), failure.toString());
                }
            });
        }
    }

    /** Calls {@link #rotateFiles} so that no event stays longer than {@code erasurePeriod}. */
    public void scheduleRotation(ScheduledExecutorService executor, Duration erasurePeriod) {
        long intervalMillis = Math.min(MAX_ROTATION_INTERVAL.toMillis(), erasurePeriod.toMillis() / 8);
        // A file takes events for one interval, and its deletion can be late by another.
        retentionMillis = Math.min(MAX_RETENTION.toMillis(), erasurePeriod.toMillis() - 2 * intervalMillis);
        executor.scheduleWithFixedDelay(this::rotateFiles, 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Deletes the files beyond the limits of size and age, and has later events start new ones. */
    public void rotateFiles() {
        synchronized (currentFiles) {
            currentFiles.clear();
            List.of(MailEvent.Kind.values()).forEach(this::deleteExpiredFiles);
        }
    }

    public Result findEvents(MailEventQuery query) {
        return findEvents(query, List.of(MailEvent.Kind.values()), query::matchesEvent);
    }

    /** Returns the event of the message that this node accepted as {@code queueId}, unless it has been deleted. */
    public Result findAcceptance(String queueId) {
        String result = MailEvent.QUEUED_PREFIX + queueId;
        return findEvents(
                new MailEventQuery("", "", "", 0, Long.MAX_VALUE),
                List.of(MailEvent.Kind.ACCEPTED),
                event -> event.result().equals(result) || event.result().startsWith(result + ";"));
    }

    private Result findEvents(MailEventQuery query, List<MailEvent.Kind> kinds, Predicate<MailEvent> filter) {
        PriorityQueue<MailEvent> matches = new PriorityQueue<>(Comparator.comparingLong(MailEvent::epochMillis));
        long omittedCount = 0;
        int unreadableFileCount = 0;
        Map<File, MailEvent.Kind> kindsByFile = new LinkedHashMap<>();
        synchronized (currentFiles) {
            flushEvents();
            // The files that this query reads are then never appended to.
            currentFiles.clear();
            for (MailEvent.Kind kind : kinds) {
                listFiles(kind).stream()
                        .filter(file -> file.lastModified() >= query.sinceEpochMillis())
                        .forEach(file -> kindsByFile.put(file, kind));
            }
        }
        for (Map.Entry<File, MailEvent.Kind> entry : kindsByFile.entrySet()) {
            try (FileInputStream input = new FileInputStream(entry.getKey());
                    BufferedReader reader =
                            new BufferedReader(new InputStreamReader(new GZIPInputStream(input), UTF_8))) {
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    MailEvent event = MailEvent.parseLine(entry.getValue(), line);
                    if (event.client().isEmpty()) {
                        omittedCount += query.coversTime(event.epochMillis()) ? Long.parseLong(event.result()) : 0;
                    } else if (filter.test(event)
                            && matches.add(event)
                            && matches.size() > MailEventQuery.MAX_RESULT_COUNT) {
                        matches.remove();
                    }
                }
            } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException damaged) {
                unreadableFileCount++;
            }
        }
        return new Result(matches.stream().sorted(matches.comparator()).toList(), omittedCount, unreadableFileCount);
    }

    private synchronized boolean reserveCapacity(MailEvent.Kind kind, int count) {
        Buffer buffer = buffers.computeIfAbsent(kind, _ -> new Buffer());
        boolean hasCapacity = buffer.usedCount < kind.maxCountPerFlush;
        buffer.usedCount += hasCapacity ? count : 0;
        buffer.omittedCount += hasCapacity ? 0 : 1;
        return hasCapacity;
    }

    private synchronized void addEvent(
            MailEvent.Kind kind, String client, String sender, List<String> recipients, String result) {
        buffers.computeIfAbsent(kind, _ -> new Buffer())
                .events
                .add(new MailEvent(System.currentTimeMillis(), kind, client, sender, recipients, result.strip()));
    }

    private synchronized Map<MailEvent.Kind, Buffer> takeBuffers() {
        Map<MailEvent.Kind, Buffer> taken = new EnumMap<>(buffers);
        buffers.clear();
        return taken;
    }

    private void appendEvents(MailEvent.Kind kind, Buffer buffer) throws IOException {
        StringBuilder text = new StringBuilder();
        buffer.events.forEach(event -> event.appendLine(text));
        if (buffer.omittedCount > 0) {
            new MailEvent(System.currentTimeMillis(), kind, "", "", List.of(), String.valueOf(buffer.omittedCount))
                    .appendLine(text);
        }
        File file = currentFiles.get(kind);
        if (file == null || file.length() >= MAX_FILE_SIZE_BYTES) {
            file = Files.createDirectories(directory)
                    .resolve(formatPrefix(kind) + System.currentTimeMillis() + ".gz")
                    .toFile();
            currentFiles.put(kind, file);
            deleteExpiredFiles(kind);
        }
        try (FileOutputStream output = new FileOutputStream(file, true);
                GZIPOutputStream compressor = new GZIPOutputStream(output, 1 << 16)) {
            compressor.write(text.toString().getBytes(UTF_8));
        }
    }

    private void deleteExpiredFiles(MailEvent.Kind kind) {
        long totalBytes = 0;
        for (File file : listFiles(kind).reversed()) {
            totalBytes += file.length();
            if (file.length() == 0
                    || totalBytes > MAX_BYTES_PER_KIND
                    || System.currentTimeMillis() - file.lastModified() > retentionMillis) {
                file.delete();
            }
        }
    }

    private List<File> listFiles(MailEvent.Kind kind) {
        return Stream.ofNullable(directory.toFile().listFiles((_, name) -> name.startsWith(formatPrefix(kind))))
                .flatMap(Stream::of)
                .sorted()
                .toList();
    }

    private static String formatPrefix(MailEvent.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT) + "-v1-";
    }
}

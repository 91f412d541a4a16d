package io.stageflow.mail.directory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a node: the one in use, and the one that the registry has. Both outlast a restart. The recorded one is
 * {@code indexFile}, and an accepted one is {@code indexFile.NUMBER.tmp} until it is recorded. Thread-safe.
 */
final class UserFileVersions {
    /**
     * A version whose lines without an id the registry has.
     *
     * @param isInherited an earlier release has recorded it, without {@code FirstHashes}
     */
    record Recorded(UserIndex index, long epoch, boolean isInherited) {}

    private final Path indexFile;
    private final Consumer<UserIndex> releaser;
    private final SortedMap<Long, UserIndex> unrecordedByNumber = new TreeMap<>();
    private volatile @Nullable UserIndex current;
    private volatile @Nullable Recorded recorded;
    private @Nullable UserIndex recording;
    private long nextNumber;

    /** {@code releaser} gets each index that is no longer needed. */
    UserFileVersions(Path indexFile, Consumer<UserIndex> releaser) throws IOException {
        this.indexFile = indexFile;
        this.releaser = releaser;
        UserIndex stored = UserIndex.openIndex(indexFile);
        recorded = stored == null ? null : new Recorded(stored, stored.getEpoch(), !stored.hasCurrentFormat());
        Pattern namePattern = Pattern.compile(Pattern.quote(indexFile.getFileName() + ".") + "([0-9]{1,18})\\.tmp");
        try (Stream<Path> files = Files.list(indexFile.toAbsolutePath().getParent())) {
            for (Path file : files.toList()) {
                Matcher name = namePattern.matcher(file.getFileName().toString());
                if (name.matches()) {
                    UserIndex index = UserIndex.openIndex(file);
                    if (index == null) {
                        Files.delete(file);
                    } else {
                        unrecordedByNumber.put(Long.parseLong(name.group(1)), index);
                    }
                }
            }
        }
        nextNumber = unrecordedByNumber.isEmpty() ? 0 : unrecordedByNumber.lastKey() + 1;
        current = unrecordedByNumber.sequencedValues().reversed().stream()
                .filter(UserIndex::hasCurrentFormat)
                .findFirst()
                .orElse(stored);
    }

    /** Returns the file in which to build the argument of {@link #acceptIndex}. */
    Path getCandidateFile() {
        return indexFile.resolveSibling(indexFile.getFileName() + ".new");
    }

    /** Returns null until the node has accepted its first file. */
    @Nullable
    UserIndex getCurrent() {
        return current;
    }

    @Nullable
    Recorded getRecorded() {
        return recorded;
    }

    /** Returns what a new index is compared with. An index of an earlier format does not summarize its predecessors. */
    synchronized List<UserIndex> listPredecessors() {
        UserIndex newest = current;
        if (newest == null || newest.hasCurrentFormat()) {
            return Stream.ofNullable(newest).toList();
        }
        return Stream.concat(Stream.ofNullable(recorded).map(Recorded::index), unrecordedByNumber.values().stream())
                .toList();
    }

    /** Keeps the digests of the versions that other nodes had before the recorded one. */
    synchronized void storeEarlierDigests(List<Long> digests) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(digests.size() * Long.BYTES);
        digests.forEach(bytes::putLong);
        Files.write(getDigestFile(), bytes.array());
    }

    synchronized List<Long> readEarlierDigests() throws IOException {
        LongBuffer digests = ByteBuffer.wrap(
                        Files.exists(getDigestFile()) ? Files.readAllBytes(getDigestFile()) : new byte[0])
                .asLongBuffer();
        return IntStream.range(0, digests.limit()).mapToObj(digests::get).toList();
    }

    synchronized void acceptIndex(UserIndex index) throws IOException {
        index.persistIndex(0);
        Files.move(getCandidateFile(), getUnrecordedFile(nextNumber), StandardCopyOption.ATOMIC_MOVE);
        unrecordedByNumber.put(nextNumber++, index);
        current = index;
        deleteUnusedIndexes();
    }

    /** Returns the index in use, and keeps it until the next call. */
    synchronized @Nullable UserIndex startRecording() {
        recording = current;
        return recording;
    }

    /** An inherited version keeps its file, so that the previous release can still read {@code indexFile}. */
    synchronized void completeRecording(Recorded version) throws IOException {
        Recorded previous = recorded;
        boolean wasStored = previous != null && !unrecordedByNumber.containsValue(previous.index());
        for (Map.Entry<Long, UserIndex> entry : new ArrayList<>(unrecordedByNumber.entrySet())) {
            if (entry.getValue() == version.index() && !version.isInherited()) {
                long number = entry.getKey();
                version.index().persistIndex(version.epoch());
                deleteFilesBefore(number);
                Files.move(getUnrecordedFile(number), indexFile, StandardCopyOption.ATOMIC_MOVE);
                unrecordedByNumber.remove(number);
                break;
            }
        }
        recorded = version;
        if (previous != null && wasStored && previous.index() != version.index()) {
            releaser.accept(previous.index());
        }
    }

    private void deleteFilesBefore(long number) throws IOException {
        for (long earlierNumber : List.copyOf(unrecordedByNumber.headMap(number).keySet())) {
            deleteIndex(earlierNumber);
        }
    }

    private void deleteUnusedIndexes() throws IOException {
        Recorded version = recorded;
        for (long number : List.copyOf(unrecordedByNumber.keySet())) {
            UserIndex index = unrecordedByNumber.get(number);
            if (index != current && index != recording && (version == null || index != version.index())) {
                deleteIndex(number);
            }
        }
    }

    private void deleteIndex(long number) throws IOException {
        Files.delete(getUnrecordedFile(number));
        releaser.accept(Objects.requireNonNull(unrecordedByNumber.remove(number)));
    }

    private Path getDigestFile() {
        return indexFile.resolveSibling(indexFile.getFileName() + ".versions");
    }

    private Path getUnrecordedFile(long number) {
        return indexFile.resolveSibling("%s.%d.tmp".formatted(indexFile.getFileName(), number));
    }
}

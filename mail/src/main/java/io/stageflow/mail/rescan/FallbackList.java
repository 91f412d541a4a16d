package io.stageflow.mail.rescan;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.mail.proto.FallbackEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The messages that await another scan, as one registry note each. The names have one length, which few other keys
 * reach, so they are adjacent in the listing of a partition. Methods block. Thread-safe.
 */
public record FallbackList(AccountRegistry registry, KeyDirectory keys) {
    private static final int ADD_TIMEOUT_SECONDS = 5;
    private static final String NAME_PREFIX = "fallback:";
    private static final String KEY_PREFIX = RegistryTransfer.getNoteKey(NAME_PREFIX);

    /** Precedes the key of each entry: a slash sorts before the 128 hexadecimal digits. */
    private static final String START_KEY = KEY_PREFIX + "/".repeat(128);

    /** Reports that a mailbox has the message with {@code body}. */
    public void addMessage(BodyReference body) {
        ByteString reference = ByteString.copyFrom(body.encoded());
        registry.updateNote(getName(reference), value -> {
            FallbackEntry entry = decodeEntry(value);
            return entry.toBuilder()
                    .setBodyReference(reference)
                    .setReportCount(entry.getReportCount() + 1)
                    .build()
                    .toByteString();
        });
    }

    /** Calls {@link #addMessage} on another thread, once {@code list} exists. The result ends within seconds. */
    public static CompletableFuture<?> addMessageAsync(CompletableFuture<FallbackList> list, BodyReference body) {
        return list.thenAcceptAsync(present -> present.addMessage(body), Thread::startVirtualThread)
                .orTimeout(ADD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Reads the entries of a partition as the stream is consumed. */
    public Stream<FallbackEntry> streamEntries(int partitionId) {
        int partitionCount = keys.getPartitionCount();
        return Stream.iterate(
                        listEntryKeys(partitionId, partitionCount, START_KEY),
                        page -> !page.isEmpty(),
                        page -> listEntryKeys(partitionId, partitionCount, page.getLast()))
                .flatMap(List::stream)
                .map(key -> decodeEntry(
                        registry.updateNote(NAME_PREFIX + key.substring(KEY_PREFIX.length()), value -> value)))
                .filter(entry -> !entry.getBodyReference().isEmpty());
    }

    /** Makes an entry due at once, also if it is suspended. */
    public void resetAttempts(FallbackEntry entry) {
        updateEntry(
                entry,
                current -> FallbackEntry.newBuilder()
                        .setBodyReference(current.getBodyReference())
                        .setReportCount(current.getReportCount())
                        .build());
    }

    /** Applies {@code change} atomically if the entry exists. The default instance removes it. */
    void updateEntry(FallbackEntry entry, UnaryOperator<FallbackEntry> change) {
        registry.updateNote(
                getName(entry.getBodyReference()),
                value -> value.isEmpty()
                        ? value
                        : change.apply(decodeEntry(value)).toByteString());
    }

    private List<String> listEntryKeys(int partitionId, int partitionCount, String previousKey) {
        return keys.listKeys(partitionId, partitionCount, previousKey).join().stream()
                .filter(key -> key.startsWith(KEY_PREFIX))
                .toList();
    }

    private static String getName(ByteString bodyReference) {
        return NAME_PREFIX + DigestUtils.sha512Hex(bodyReference.toByteArray());
    }

    private static FallbackEntry decodeEntry(ByteString value) {
        return Codec.decodeTrusted(FallbackEntry::parseFrom, value.toByteArray());
    }
}

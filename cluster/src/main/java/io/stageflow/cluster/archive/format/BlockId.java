package io.stageflow.cluster.archive.format;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@link #SEQUENCE_COUNT} consecutive sequences of a stream, which share a catalog row and an index. */
public record BlockId(StreamId streamId, long number) implements Comparable<BlockId> {
    public static final int SEQUENCE_COUNT = 16_384;

    private static final Pattern PATH = Pattern.compile("(\\d{1,9})/(\\d{1,18})/(\\d{1,14})/");

    public static BlockId fromMessageId(MessageId messageId) {
        return new BlockId(messageId.streamId(), messageId.sequence() / SEQUENCE_COUNT);
    }

    /** Returns the block whose {@link #getPath} starts {@code path}. */
    public static Optional<BlockId> parsePath(String path) {
        Matcher matcher = PATH.matcher(path);
        return matcher.lookingAt()
                ? Optional.of(new BlockId(
                        new StreamId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2))),
                        Long.parseLong(matcher.group(3))))
                : Optional.empty();
    }

    /** Returns the key of the catalog row, which is also the directory of the objects. */
    public String getPath() {
        return streamId.nodeId() + "/" + streamId.epoch() + "/" + number + "/";
    }

    public long getStartSequence() {
        return number * SEQUENCE_COUNT;
    }

    public long getEndSequence() {
        return getStartSequence() + SEQUENCE_COUNT;
    }

    public MessageId getMessageId(long sequence) {
        return new MessageId(streamId, sequence);
    }

    @Override
    public int compareTo(BlockId other) {
        return streamId.equals(other.streamId)
                ? Long.compare(number, other.number)
                : streamId.compareTo(other.streamId);
    }
}

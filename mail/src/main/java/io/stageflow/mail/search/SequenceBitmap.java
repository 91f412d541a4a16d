package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.Arrays;

/**
 * A set of output sequences as a sparse bitmap. Access to the 64-bit word of the previous call needs no lookup. Not
 * thread-safe.
 */
public final class SequenceBitmap {
    private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();
    private long currentIndex = -1;
    private long currentWord;
    private boolean isCurrentModified;

    public void add(long sequence) {
        selectWord(sequence >> 6);
        currentWord |= 1L << sequence;
        isCurrentModified = true;
    }

    public boolean contains(long sequence) {
        selectWord(sequence >> 6);
        return (currentWord & (1L << sequence)) != 0;
    }

    public boolean isEmpty() {
        return words.isEmpty() && !isCurrentModified;
    }

    /** Returns the sequences in ascending order. */
    public long[] toArray() {
        return Arrays.stream(sortWordIndexes())
                .mapMulti((index, sequences) -> {
                    for (long word = words.get(index); word != 0; word &= word - 1) {
                        sequences.accept(Long.SIZE * index + Long.numberOfTrailingZeros(word));
                    }
                })
                .toArray();
    }

    /** Encodes each word as a varint, the difference of its index from the previous one, and a fixed64. */
    ByteString encodeWords() throws IOException {
        ByteString.Output encoded = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        long previousIndex = 0;
        for (long index : sortWordIndexes()) {
            output.writeUInt64NoTag(index - previousIndex);
            output.writeFixed64NoTag(words.get(index));
            previousIndex = index;
        }
        output.flush();
        return encoded.toByteString();
    }

    /** Adds the result of {@link #encodeWords}. */
    void addEncoded(ByteString encoded) throws IOException {
        long index = 0;
        for (CodedInputStream input = encoded.newCodedInput(); !input.isAtEnd(); ) {
            index += input.readUInt64();
            selectWord(index);
            currentWord |= input.readFixed64();
            isCurrentModified = true;
        }
    }

    private long[] sortWordIndexes() {
        selectWord(-1);
        long[] indexes = words.keySet().toLongArray();
        Arrays.sort(indexes);
        return indexes;
    }

    private void selectWord(long index) {
        if (index != currentIndex) {
            if (isCurrentModified) {
                words.put(currentIndex, currentWord);
                isCurrentModified = false;
            }
            currentIndex = index;
            currentWord = words.get(index);
        }
    }
}

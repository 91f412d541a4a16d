package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.stageflow.core.util.SequenceSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A set of output sequences as a sparse bitmap, which is fastest when accesses ascend. Not thread-safe. */
public final class SequenceBitmap {
    /** Word n has the sequences from {@code 64 * wordNumbers[n]}. */
    private long[] words = new long[16];

    private long[] wordNumbers = new long[16];
    private int wordCount;
    private boolean isSorted = true;

    /** The word that {@link #contains} used last, and the index of the first stored word that does not precede it. */
    private long currentNumber = -1;

    private long currentWord;
    private int currentIndex;

    public void add(long sequence) {
        addWord(sequence >> 6, 1L << sequence);
    }

    void addAll(long[] sequences, int count) {
        for (int index = 0; index < count; ) {
            long number = sequences[index] >> 6;
            long word = 0;
            for (; index < count && sequences[index] >> 6 == number; index++) {
                word |= 1L << sequences[index];
            }
            addWord(number, word);
        }
    }

    public boolean contains(long sequence) {
        if (sequence >> 6 != currentNumber) {
            selectWord(sequence >> 6);
        }
        return (currentWord & (1L << sequence)) != 0;
    }

    public boolean isEmpty() {
        return wordCount == 0;
    }

    /** Returns the sequences in ascending order. */
    public long[] toArray() {
        sortWords();
        LongStream.Builder sequences = LongStream.builder();
        for (int index = 0; index < wordCount; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                sequences.add(Long.SIZE * wordNumbers[index] + Long.numberOfTrailingZeros(word));
            }
        }
        return sequences.build().toArray();
    }

    SequenceSet toSequenceSet() {
        sortWords();
        SequenceSet sequences = new SequenceSet();
        for (int index = 0; index < wordCount; index++) {
            for (long word = words[index]; word != 0; ) {
                // The carry clears the lowest run of bits, and sets the bit after it.
                long carried = word + Long.lowestOneBit(word);
                sequences.addRange(
                        Long.SIZE * wordNumbers[index] + Long.numberOfTrailingZeros(word),
                        Long.SIZE * wordNumbers[index] + Long.numberOfTrailingZeros(carried));
                word &= carried;
            }
        }
        return sequences;
    }

    /** Encodes each word as a varint, the difference of its number from the previous one, and a fixed64. */
    ByteString encodeWords() throws IOException {
        sortWords();
        ByteString.Output encoded = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        for (int index = 0; index < wordCount; index++) {
            output.writeUInt64NoTag(wordNumbers[index] - (index == 0 ? 0 : wordNumbers[index - 1]));
            output.writeFixed64NoTag(words[index]);
        }
        output.flush();
        return encoded.toByteString();
    }

    /** Adds the result of {@link #encodeWords}. */
    void addEncoded(ByteString encoded) throws IOException {
        long number = 0;
        for (CodedInputStream input = encoded.newCodedInput(); !input.isAtEnd(); ) {
            number += input.readUInt64();
            addWord(number, input.readFixed64());
        }
    }

    private void addWord(long number, long word) {
        currentNumber = -1;
        if (wordCount > 0 && wordNumbers[wordCount - 1] == number) {
            words[wordCount - 1] |= word;
            return;
        }
        isSorted &= wordCount == 0 || wordNumbers[wordCount - 1] < number;
        if (wordCount == words.length) {
            words = Arrays.copyOf(words, 2 * wordCount);
            wordNumbers = Arrays.copyOf(wordNumbers, 2 * wordCount);
        }
        wordNumbers[wordCount] = number;
        words[wordCount++] = word;
    }

    /** Sorts the words, and joins those with the same number. */
    private void sortWords() {
        if (!isSorted) {
            LongArrays.radixSort(wordNumbers, words, 0, wordCount);
            int count = wordCount;
            wordCount = 0;
            isSorted = true;
            for (int index = 0; index < count; index++) {
                addWord(wordNumbers[index], words[index]);
            }
        }
    }

    private void selectWord(long number) {
        sortWords();
        int index = currentNumber < 0 || number < currentNumber ? 0 : currentIndex;
        if (index < wordCount && wordNumbers[index] < number) {
            index++;
        }
        if (index < wordCount && wordNumbers[index] < number) {
            int found = Arrays.binarySearch(wordNumbers, index, wordCount, number);
            index = found < 0 ? ~found : found;
        }
        currentIndex = index;
        currentNumber = number;
        currentWord = index < wordCount && wordNumbers[index] == number ? words[index] : 0;
    }
}

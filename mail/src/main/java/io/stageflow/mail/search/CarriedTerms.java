package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.mail.mime.HeaderField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Collects the terms of a message while the score stage parses it, so that they can travel with its delivery. A
 * comparison for {@code journal/index-trade-offs.md}.
 */
public final class CarriedTerms extends MessageTokenizer {
    private static final long MAGIC_NUMBER = 0x00ff_5445_524d_5300L;
    private static final ThreadLocal<CarriedTerms> INSTANCE = ThreadLocal.withInitial(CarriedTerms::new);
    private static final int MAX_BYTES = 15_000;

    /** Header words, then body words, each with a length prefix. */
    private final byte[][] words = new byte[2][MAX_BYTES + 3 * BLOCK_LENGTH];

    private final int[] lengths = new int[2];
    /** Direct-mapped caches of short words, which remove most repetitions. */
    private final long[][] recentWords = new long[2][1024];

    private final List<byte[]> fields = new ArrayList<>();
    private final byte[] rawField = new byte[BLOCK_LENGTH];

    public static CarriedTerms startMessage() {
        CarriedTerms terms = INSTANCE.get();
        terms.discardWord();
        terms.fields.clear();
        Arrays.fill(terms.lengths, 0);
        Arrays.fill(terms.recentWords[0], 0);
        Arrays.fill(terms.recentWords[1], 0);
        return terms;
    }

    /** Returns an empty result if the terms are too large to carry. */
    public ByteString finishMessage() {
        int sizeBytes = 16 + lengths[0] + lengths[1];
        for (byte[] field : fields) {
            sizeBytes += Integer.BYTES + field.length;
        }
        if (sizeBytes > MAX_BYTES) {
            return ByteString.EMPTY;
        }
        ByteBuffer output = ByteBuffer.allocate(sizeBytes + Integer.BYTES).putLong(MAGIC_NUMBER);
        output.putInt(lengths[0])
                .put(words[0], 0, lengths[0])
                .putInt(lengths[1])
                .put(words[1], 0, lengths[1]);
        fields.forEach(field -> output.putInt(field.length).put(field));
        return UnsafeByteOperations.unsafeWrap(output.putInt(sizeBytes).array());
    }

    /** Passes {@code encoded} to {@code target}, or returns false if it is an ordinary message. */
    static boolean replayTerms(byte @Nullable [] encoded, MessageTokenizer target, int[] bounds) {
        if (encoded == null || encoded.length < 16 || ByteBuffer.wrap(encoded).getLong() != MAGIC_NUMBER) {
            return false;
        }
        byte[] padded = TermBytes.addPadding(new BytesRef(encoded));
        ByteBuffer input = ByteBuffer.wrap(encoded).position(Long.BYTES);
        for (int field = 0; field < 2; field++) {
            target.isInBody = field == 1;
            int end = input.getInt() + input.position();
            for (int offset = input.position(); offset < end; ) {
                int count = 0;
                for (; offset < end && count < bounds.length; count += 2) {
                    bounds[count] = offset + 1;
                    offset += 1 + padded[offset];
                    bounds[count + 1] = offset;
                }
                target.onWords(padded, bounds, count / 2);
            }
            input.position(end);
        }
        while (input.hasRemaining()) {
            target.onMessageField(readString(input), readString(input));
        }
        return true;
    }

    private static String readString(ByteBuffer input) {
        byte[] bytes = new byte[input.getInt()];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    @Override
    public void onHeader(HeaderField field) {
        if (field.getRawLength() > rawField.length
                || !field.isTopLevel()
                || !field.isPlainAscii()
                || RangeBuilder.hasColumn(field.getName())) {
            super.onHeader(field);
            return;
        }
        isInBody = false;
        field.copyRawBytes(rawField, 0);
        addAsciiText(rawField, field.getRawLength());
        endWord();
    }

    @Override
    void onMessageField(String name, String value) {
        if (RangeBuilder.hasColumn(name)) {
            fields.add(name.getBytes(UTF_8));
            fields.add(value.getBytes(UTF_8));
        }
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        onWords(word, new int[] {offset, offset + length}, 1);
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        int field = isInBody ? 1 : 0;
        byte[] output = words[field];
        long[] recent = recentWords[field];
        int position = lengths[field];
        if (position > MAX_BYTES) {
            return;
        }
        for (int index = 0; index < 2 * wordCount; index += 2) {
            int length = Math.min(bounds[index + 1] - bounds[index], IndexSchema.MAX_TERM_BYTES);
            long head = TermBytes.readHead(text, bounds[index], length);
            int slot = (int) ((head * 0x9e3779b97f4a7c15L) >>> 54);
            long difference = (recent[slot] ^ head) | (head & 0xff);
            recent[slot] = head;
            output[position] = (byte) length;
            TermBytes.copyBytes(text, bounds[index], output, position + 1, length);
            position += (1 + length) & (int) ((difference | -difference) >> 63);
        }
        lengths[field] = position;
    }
}

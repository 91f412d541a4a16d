package io.stageflow.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.log.read.StoredBody;
import io.stageflow.core.graph.Body;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

public class RecordCodecFuzzTest {
    private static final MessageId MESSAGE_ID = new MessageId(new StreamId(1, 2), 3);

    @Test
    void rejectsOrRoundTripsMalformedRecordsAndLocations() {
        for (String input : List.of(
                "",
                "CgoUFEA=",
                "AP/r/4mZmV3/6/+JmZldmZmZ/////////////////////////w==",
                "rYitAgKIiIg=",
                "19cKCtfX19c=",
                "AP///38oLP0r/w==",
                "AigAAAAAAoiIiAA=",
                "AP//fygs/Sv/",
                "rYiO9kAC+f2IiIg=",
                "ADwAAF0AKCwozA==",
                "AigAAAAAAq0KAog=",
                "rTuO9kAC+f2ICog=",
                "AP8s/yv/fyj9/w==")) {
            fuzzerTestOneInput(Base64.getDecoder().decode(input));
        }
    }

    @Test
    void rejectsAnOversizedTailAndAnInvalidCompressedTail() {
        fuzzerTestOneInput(HexFormat.of().parseHex("000000000000000828ffffffff07300100"));
        fuzzerTestOneInput(HexFormat.of().parseHex("00000000000000042805300100"));
    }

    @Test
    void everyCompressionRestoresTextAndRandomBytes() {
        byte[] randomBytes = new byte[Body.CHUNK_SIZE_BYTES];
        new SplittableRandom(1).nextBytes(randomBytes);
        byte[] text = "a line of text\r\n".repeat(500).getBytes(UTF_8);
        for (Compression compression : Compression.values()) {
            assertThat(encodeAndVerify(new byte[0], compression)).isLessThan(16);
            assertThat(encodeAndVerify(randomBytes, compression)).isLessThan(randomBytes.length + 32);
            assertThat(encodeAndVerify(text, compression) > text.length).isEqualTo(compression == Compression.NONE);
        }
    }

    /** Returns the record's size in bytes. */
    private static int encodeAndVerify(byte[] tail, Compression compression) {
        byte[] record = RecordCodec.encodeRecord(
                MESSAGE_ID, new RecordContent(0, List.of("a"), null, List.of(), tail), compression);
        assertThat(new StoredBody(record, tail.length).getBytesIfInMemory()).isEqualTo(tail);
        return record.length;
    }

    /** The Jazzer target. {@code input} is rejected as malformed, or its decoded value survives a round trip. */
    public static void fuzzerTestOneInput(byte[] input) {
        try {
            RecordLocation location = RecordLocation.decode(input);
            assertThat(RecordLocation.decode(location.toReference().encoded())).isEqualTo(location);
            assertThat(location.excludedSlot()).isBetween(0, 2);
        } catch (IllegalArgumentException rejection) {
            assertThat(rejection).hasMessageContaining("malformed");
        }
        try {
            RecordContent content = RecordCodec.decodeRecord(input);
            byte[] record = RecordCodec.encodeRecord(MESSAGE_ID, content, Compression.DEFAULT);
            assertThat(RecordCodec.isIntact(MESSAGE_ID, record)).isTrue();
            assertThat(RecordCodec.decodeRecord(record).tail()).isEqualTo(content.tail());
        } catch (IllegalStateException rejection) {
            assertThat(rejection).hasMessageContaining("malformed");
        }
    }
}

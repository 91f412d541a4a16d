package io.stageflow.cluster.io;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZstdCodecTest {
    private static final byte[] IRREGULAR_BYTES = {'=', '\r', '\n', ' ', '-', '_', 'A', 0, -1};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void storesAnAttachmentInLittleMoreThanItsDecodedSize() throws IOException {
        byte[] source = Base64.getMimeEncoder().encode(createRandomBytes(190_000));

        assertThat(compressAndVerify(source).length).isBetween(190_000, 190_300);
    }

    @Test
    void prefixOmitsTheAttachment() throws IOException {
        byte[] source = ("Subject: a\r\n\r\n" + Base64.getMimeEncoder().encodeToString(createRandomBytes(190_000)))
                .getBytes(US_ASCII);
        assertThat(Compression.ZSTD.decompressPrefix(compressAndVerify(source), 0, source.length, 14).length)
                .isBetween(14, 3000);
    }

    @Test
    void restoresEveryByteOfIrregularBase64() throws IOException {
        for (int iteration = 0; iteration < 1000; iteration++) {
            ByteArrayOutputStream message = new ByteArrayOutputStream();
            for (int partCount = random.nextInt(1, 4); partCount > 0; partCount--) {
                int lineLength = random.nextBoolean() ? 76 : random.nextInt(4, 1100);
                message.writeBytes("\r\ntext\r\n".repeat(random.nextInt(3)).getBytes(US_ASCII));
                message.writeBytes(Base64.getMimeEncoder(lineLength, new byte[] {'\r', '\n'})
                        .encode(createRandomBytes(57 * random.nextInt(1, 300) - random.nextInt(3))));
            }
            byte[] source = message.toByteArray();
            for (int changeCount = random.nextInt(4); changeCount > 0; changeCount--) {
                source[random.nextInt(source.length)] = IRREGULAR_BYTES[random.nextInt(IRREGULAR_BYTES.length)];
            }
            compressAndVerify(source);
        }
    }

    @Test
    void lowEffortStillCodesTextThatHasNoMatches() throws IOException {
        byte[] source = HexFormat.of().formatHex(createRandomBytes(1000)).getBytes(US_ASCII);

        assertThat(compressAndVerify(source, Compression.Effort.LOW).length).isLessThan(1200);
    }

    @Test
    void readsBase64InASingleFrame() throws IOException {
        byte[] source = Base64.getMimeEncoder().encode(createRandomBytes(10_000));

        assertThat(Compression.ZSTD.decompressBytes(Zstd.compress(source, 1), 0, source.length))
                .isEqualTo(source);
    }

    @Test
    void rejectsAnInconsistentRunTable() throws IOException {
        byte[] source = Base64.getMimeEncoder().encode(createRandomBytes(10_000));
        for (int index = 10; index < 20; index++) {
            byte[] damaged = compressAndVerify(source);
            damaged[index] ^= 0x41;

            assertThatThrownBy(() -> Compression.ZSTD.decompressBytes(damaged, 0, source.length))
                    .isInstanceOf(IOException.class);
        }
    }

    private byte[] createRandomBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] compressAndVerify(byte[] source) throws IOException {
        compressAndVerify(source, Compression.Effort.LOW);
        return compressAndVerify(source, Compression.Effort.NORMAL);
    }

    private static byte[] compressAndVerify(byte[] source, Compression.Effort effort) throws IOException {
        byte[] target = new byte[Compression.getMaxCompressedSizeBytes(source.length)];
        byte[] compressed = Arrays.copyOf(target, Compression.ZSTD.compressBytes(source, target, effort));
        assertThat(Arrays.mismatch(Compression.ZSTD.decompressBytes(compressed, 0, source.length), source))
                .isEqualTo(-1);
        for (int minLength : new int[] {0, source.length / 3}) {
            byte[] prefix = Compression.ZSTD.decompressPrefix(compressed, 0, source.length, minLength);
            assertThat(prefix.length).isBetween(minLength, source.length);
            assertThat(Arrays.mismatch(prefix, source)).isIn(-1, prefix.length);
        }
        return compressed;
    }
}

package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByteSearchTest {
    private static final byte[] TEXT = "a line.\r\n".repeat(500).getBytes(US_ASCII);

    @Test
    void findsALineStartAtEveryIndex() {
        for (int index = 4; index < TEXT.length; index++) {
            byte[] bytes = TEXT.clone();
            bytes[index - 1] = '\n';
            bytes[index] = '.';

            assertThat(ByteSearch.findLineStartingWith(bytes, 3, bytes.length, '.'))
                    .isEqualTo(index);
            assertThat(ByteSearch.findLineStartingWith(bytes, 3, index - 1, '.'))
                    .isEqualTo(index - 1);
            assertThat(ByteSearch.findLineStartingWith(bytes, index, bytes.length, '.'))
                    .isEqualTo(bytes.length);
        }
    }

    @Test
    void findsAnEightBitByteAtEveryIndex() {
        for (int index = 0; index < TEXT.length; index++) {
            byte[] bytes = TEXT.clone();
            bytes[index] = (byte) 0x80;

            assertThat(ByteSearch.isAscii(bytes, 0, bytes.length)).isFalse();
            assertThat(ByteSearch.isAscii(bytes, 0, index)).isTrue();
            assertThat(ByteSearch.isAscii(bytes, index + 1, bytes.length)).isTrue();
        }
    }
}

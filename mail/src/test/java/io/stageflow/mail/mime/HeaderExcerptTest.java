package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HeaderExcerptTest {
    @Test
    void keepsTheListedFieldsOfTheMessageAsTheyWereSent() throws IOException {
        assertThat(extractExcerpt("\ufeffTO : a\r\n b\r\nX-A: b\r\nno field\r\nSubject: c\n\r\ntext"))
                .isEqualTo("\ufeffTO : a\r\n b\r\nSubject: c\n\r\n");
        assertThat(extractExcerpt("Content-Type: message/rfc822\n\nSubject: inner\n\ntext"))
                .isEqualTo("Content-Type: message/rfc822\n\n");
    }

    @Test
    void isEmptyWithoutContentOrAboveItsSize() throws IOException {
        String largest = "To: " + "a".repeat(HeaderExcerpt.MAX_SIZE_BYTES - 6) + "\n";
        assertThat(extractExcerpt(largest + "\ntext")).isEqualTo(largest + "\n");
        assertThat(extractExcerpt(largest + "\r\ntext")).isEmpty();
        assertThat(extractExcerpt(largest + "Cc: b\n\ntext")).isEmpty();
        assertThat(extractExcerpt("To: a\n\n")).isEmpty();
    }

    private static String extractExcerpt(String message) throws IOException {
        HeaderExcerpt excerpt = new HeaderExcerpt();
        MimeExtractor.extractMessage(Body.wrap(message.getBytes(UTF_8)), excerpt);
        return new String(excerpt.toByteArray(), UTF_8);
    }
}

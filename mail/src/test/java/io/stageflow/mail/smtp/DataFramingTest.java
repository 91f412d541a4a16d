package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;

class DataFramingTest {
    @Property(tries = 300, seed = "1")
    void handlesArbitraryInput(@ForAll byte[] input) {
        SmtpFuzzTarget.fuzzerTestOneInput(input);
    }

    @Property(tries = 1000, seed = "1")
    void storesContentWhereverReadsEnd(
            @ForAll @Chars({'.', '\r', '\n', 'é'}) @StringLength(max = 60) String text,
            @ForAll @IntRange(min = 1, max = 9) int readSizeBytes) {
        String message = text + "\r\n";
        String input = TestSmtpClient.ENVELOPE + message.replaceAll("(^|\r\n)\\.", "$1..") + ".\r\n"
                + TestSmtpClient.MAIL + TestSmtpClient.RCPT + "BDAT " + text.length() + " LAST\r\n" + text + "QUIT\r\n";
        try (EmbeddedSession session = new EmbeddedSession(SmtpFixture.DIRECTORY)) {
            List<Integer> codes = session.sendInReads(input, readSizeBytes);
            assertThat(codes).containsExactly(250, 250, 354, 250, 250, 250, 250, 221);
            assertThat(session.listMessages()).containsExactly(message, text);
        }
    }
}

package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** A Jazzer target for the SMTP session; {@code docs/simulation.md} has the command. */
public final class SmtpFuzzTarget {
    /** A byte from 0xf0 up stands for one of these, which lets the fuzzer reach every state quickly. */
    private static final List<String> TOKENS = List.of(
            TestSmtpClient.MAIL,
            TestSmtpClient.RCPT,
            TestSmtpClient.ENVELOPE,
            "\r\n",
            "\r\n.\r\n",
            "MAIL FROM:",
            "RCPT TO:",
            "BDAT ",
            " LAST\r\n",
            "RSET\r\n",
            "EHLO ",
            " SIZE=",
            " BODY=",
            "user1",
            "@example.test",
            "x".repeat(1020));

    private static final int FIRST_TOKEN_BYTE = 0xf0;

    private record Outcome(List<Integer> codes, List<String> messages) {}

    private SmtpFuzzTarget() {}

    /**
     * Checks that replies and stored messages do not depend on where reads end, that no exception closes the
     * connection, and that no upload leaks.
     */
    public static void fuzzerTestOneInput(byte[] bytes) {
        StringBuilder input = new StringBuilder();
        for (byte value : bytes) {
            int code = Byte.toUnsignedInt(value);
            input.append(code >= FIRST_TOKEN_BYTE ? TOKENS.get(code - FIRST_TOKEN_BYTE) : Character.toString(code));
        }
        assertThat(runSession(input.toString(), 1 + bytes.length % 13))
                .isEqualTo(runSession(input.toString(), 32 * 1024));
    }

    private static Outcome runSession(String input, int readSizeBytes) {
        try (EmbeddedSession session = new EmbeddedSession(SmtpFixture.DIRECTORY)) {
            List<Integer> codes = session.sendInReads(input, readSizeBytes);
            if (!session.channel.isOpen()) {
                assertThat(session.lastReplyLine)
                        .isIn(Reply.CLOSING.getLine(), Reply.BDAT_SYNTAX.getLine(), Reply.TOO_MANY_COMMANDS.getLine());
            }
            return new Outcome(codes, session.listMessages());
        }
    }
}

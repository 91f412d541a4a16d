package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends mutated commands and messages to a server of its own. Whatever they are, the session must end with BYE, which
 * it does not after an exception. {@link #fuzzerTestOneInput} is the entry point for Jazzer.
 */
public class ImapFuzzTest {
    private static final String MESSAGE = """
            From: g: "a\\"" <@r:a@b> (c);
            Date: 1 Jan 27
            Content-Type: multipart/digest; boundary="b"

            --b

            Subject: =?utf-8?b?5Y+R?=
            Content-Disposition: inline; filename*=utf-8''%41
            Content-Type: text/html

            <p>&#x41;b</p>
            --b--
            """.replace("\n", "\r\n");
    private static final List<String> SEEDS = List.of(
            MESSAGE,
            "a UID FETCH 1:*,2 (FLAGS BODY.PEEK[1.HEADER.FIELDS.NOT (a \"b\")]<0.9> BODY[1.1] BODY[1.MIME] RFC822.TEXT)",
            "a SEARCH CHARSET utf-8 OR (1:2 NEW LARGER 5) NOT HEADER a {1+}\r\nb SENTON 1-Jan-2027 KEYWORD k TEXT \"a b\"",
            "a CREATE x/y\r\na RENAME x z\r\na COPY 1 z/y\r\na LIST (SPECIAL-USE) \"\" %/*\r\na STATUS z/y (RECENT SIZE)\r\na DELETE z/y",
            "a APPEND inbox (\\Seen k) \"01-Jan-2027 10:00:00 +0100\" {1+}\r\nx\r\na STORE * +FLAGS (\\Deleted)\r\na MOVE 1 Junk\r\na EXPUNGE",
            "a ID (a NIL)\r\na IDLE\r\nDONE\r\na UNAUTHENTICATE\r\na AUTHENTICATE PLAIN AHUAc2VjcmV0\r\na GETQUOTAROOT inbox");

    @Test
    void survivesMutatedInput(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(7);
        try (ImapFixture fixture = new ImapFixture(directory)) {
            for (int round = 0; round < 600; round++) {
                StringBuilder input = new StringBuilder(SEEDS.get(round % SEEDS.size()));
                for (int count = random.nextInt(4); count > 0; count--) {
                    int position = random.nextInt(input.length());
                    input.replace(
                            position,
                            position + random.nextInt(4),
                            String.valueOf(input.charAt(random.nextInt(input.length()))));
                }
                runSession(fixture, "user" + round, input.toString());
            }
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        // The index is never opened, so its directory is not created.
        try (ImapFixture fixture = new ImapFixture(Path.of("unused"))) {
            runSession(fixture, "user", new String(input, ISO_8859_1));
        }
    }

    private static void runSession(ImapFixture fixture, String user, String input) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.getPort())) {
            socket.setSoTimeout(30_000);
            String appends = String.join(
                    "",
                    Stream.of(MESSAGE, input)
                            .map(message -> "a APPEND INBOX {" + message.length() + "+}\r\n" + message + "\r\n")
                            .toList());
            socket.getOutputStream()
                    .write(("a LOGIN " + user + " secret\r\n" + appends
                                    + "a SELECT INBOX\r\na FETCH 2 (ENVELOPE BODYSTRUCTURE BODY[1.TEXT] BODY[HEADER.FIELDS (from)])\r\na SEARCH TEXT zz\r\n"
                                    + input + "\r\n")
                            .getBytes(ISO_8859_1));
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .as("input=%s", input)
                    .contains("* BYE");
        }
    }
}

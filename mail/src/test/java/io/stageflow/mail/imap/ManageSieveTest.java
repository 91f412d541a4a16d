package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.TestCertificate;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.imap.ImapSettings.Protocol;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.sieve.Script;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManageSieveTest {
    private static final String LOGIN = "AUTHENTICATE \"PLAIN\" \"" + encodeCredentials(ImapFixture.PASSWORD) + "\"";

    @TempDir
    Path directory;

    private ImapFixture fixture;
    private ImapServer server;
    private Socket socket;
    private BufferedReader reader;
    private String greeting;

    @BeforeEach
    void startServer() throws IOException {
        fixture = new ImapFixture(directory.resolve("index"));
        server = fixture.startManageSieve(Protocol.MANAGE_SIEVE);
        socket = new Socket(
                InetAddress.getLoopbackAddress(), server.getLocalAddress().getPort());
        socket.setSoTimeout(30_000);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        greeting = readResponse();
    }

    @AfterEach
    void stopServer() throws IOException {
        socket.close();
        server.close();
        fixture.close();
    }

    private static String encodeCredentials(String password) {
        return Base64.getEncoder().encodeToString(("\0" + ImapFixture.USER + "\0" + password).getBytes(UTF_8));
    }

    private static String formatLiteral(String text) {
        return "{" + text.getBytes(UTF_8).length + "+}\r\n" + text;
    }

    private String runCommand(String command) throws IOException {
        socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
        return readResponse();
    }

    /** A text that is a literal must have one line. */
    private String readResponse() throws IOException {
        StringBuilder response = new StringBuilder();
        String line;
        do {
            line = reader.readLine();
            assertThat(line).as("line after %s", response).isNotNull();
            response.append(line).append('\n');
        } while (!line.matches("(OK|NO|BYE) .*"));
        return line.endsWith("}") ? response + reader.readLine() : response.toString();
    }

    @Test
    void managesScripts() throws IOException {
        assertThat(greeting)
                .contains("\"SASL\" \"PLAIN\"", "\"VERSION\" \"1.0\"", " fileinto ", "\"MAXREDIRECTS\" \"0\"");
        assertThat(greeting).doesNotContain("vacation", "STARTTLS");
        assertThat(runCommand("LISTSCRIPTS")).startsWith("NO ");
        assertThat(runCommand(LOGIN)).startsWith("OK ");

        assertThat(runCommand("havespace \"a\" 100")).startsWith("OK ");
        assertThat(runCommand("PUTSCRIPT \"Büro\" " + formatLiteral("# é\r\nkeep;")))
                .startsWith("OK ");
        assertThat(runCommand("PUTSCRIPT {1}\r\nb \"stop;\"")).startsWith("OK ");
        assertThat(runCommand("SETACTIVE \"Büro\"")).startsWith("OK ");
        assertThat(runCommand("GETSCRIPT \"Büro\"")).startsWith("{11}\n# é\nkeep;\nOK ");
        assertThat(runCommand("DELETESCRIPT \"Büro\"")).startsWith("NO (ACTIVE) ");
        assertThat(runCommand("RENAMESCRIPT \"Büro\" \"b\"")).startsWith("NO (ALREADYEXISTS) ");
        assertThat(runCommand("RENAMESCRIPT \"Büro\" \"a\\\"\"")).startsWith("OK ");
        assertThat(runCommand("LISTSCRIPTS")).startsWith("{2}\na\" ACTIVE\n\"b\"\nOK ");
        for (String name : new String[] {"GETSCRIPT", "SETACTIVE", "DELETESCRIPT", "RENAMESCRIPT \"c\""}) {
            assertThat(runCommand(name + " \"absent\"")).startsWith("NO (NONEXISTENT) ");
        }
        assertThat(runCommand("SETACTIVE \"\"")).startsWith("OK ");
        assertThat(runCommand("DELETESCRIPT \"a\\\"\"")).startsWith("OK ");
        assertThat(runCommand("LISTSCRIPTS")).startsWith("\"b\"\nOK ");
        assertThat(runCommand("NOOP \"é\"")).startsWith("OK (TAG \"é\") ");
        assertThat(runCommand("UNAUTHENTICATE")).startsWith("OK ");
        assertThat(runCommand("GETSCRIPT \"b\"")).startsWith("NO ");
        assertThat(runCommand("LOGOUT")).startsWith("OK ");
        assertThat(reader.readLine()).isNull();
    }

    @Test
    void refusalKeepsTheScriptAndTheSession() throws IOException {
        runCommand(LOGIN);
        runCommand("PUTSCRIPT \"a\" \"keep;\"");

        assertThat(runCommand("PUTSCRIPT \"a\" " + formatLiteral("keep;\nbogus;")))
                .startsWith("NO \"line 2: bogus");
        assertThat(runCommand("CHECKSCRIPT " + formatLiteral("redirect \"b@example.org\";")))
                .startsWith("NO ")
                .contains("smtp.smarthost");
        for (int excessBytes : new int[] {1, 1 << 20}) {
            String script = "\nLOGOUT\n" + "#".repeat(Script.MAX_SIZE_BYTES + excessBytes - 8);
            assertThat(runCommand("PUTSCRIPT \"a\" " + formatLiteral(script))).startsWith("NO (QUOTA/MAXSIZE) ");
        }
        assertThat(runCommand("PUTSCRIPT \"a/b\" {6}\r\nLOGOUT")).startsWith("NO \"A name has");
        assertThat(runCommand("PUTSCRIPT \"\" \"keep;\"")).startsWith("NO \"A name has");
        assertThat(runCommand("PUTSCRIPT \"a\"")).startsWith("NO ");
        assertThat(runCommand("")).startsWith("NO ");
        socket.getOutputStream().write("PUTSCRIPT \"a\" \"#é\"".getBytes(ISO_8859_1));
        assertThat(runCommand("")).contains("UTF-8");
        fixture.runtime.getKeyedClient().setAvailable(false);
        assertThat(runCommand("LISTSCRIPTS")).startsWith("NO (TRYLATER) ");
        fixture.runtime.getKeyedClient().setAvailable(true);
        assertThat(runCommand("GETSCRIPT \"a\"")).startsWith("{5}\nkeep;\nOK ");

        String largest = formatLiteral("#".repeat(Script.MAX_SIZE_BYTES));
        assertThat(runCommand("PUTSCRIPT \"b\" " + largest)).startsWith("OK ");
        assertThat(runCommand("HAVESPACE \"c\" " + Script.MAX_SIZE_BYTES)).startsWith("NO (QUOTA) ");
        assertThat(runCommand("PUTSCRIPT \"c\" " + largest)).startsWith("NO (QUOTA) ");
        assertThat(runCommand("PUTSCRIPT \"b\" " + largest)).startsWith("OK ");
        for (int index = 2; index < Filters.MAX_SCRIPT_COUNT; index++) {
            assertThat(runCommand("PUTSCRIPT \"" + index + "\" \"\"")).startsWith("OK ");
        }
        assertThat(runCommand("PUTSCRIPT \"c\" \"\"")).startsWith("NO (QUOTA/MAXSCRIPTS) ");
    }

    @Test
    void scriptsWaitForTheUpgrade() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        runCommand(LOGIN);

        assertThat(runCommand("LISTSCRIPTS")).startsWith("OK ");
        assertThat(runCommand("PUTSCRIPT \"a\" \"keep;\"")).startsWith("NO (TRYLATER) ");
    }

    @Test
    void failedLoginsAlsoLockImap() throws IOException {
        for (int index = 0; index < LoginLimits.PAIR_BURST_COUNT; index++) {
            assertThat(runCommand("AUTHENTICATE \"PLAIN\"\r\n" + formatLiteral(encodeCredentials("wrong"))))
                    .isEqualTo("\"\"\nNO \"Wrong user name or password\"\n");
        }
        assertThat(runCommand("AUTHENTICATE \"PLAIN\"\r\n\"*\"")).contains("NO \"Authentication was cancelled");

        assertThat(runCommand(LOGIN)).doesNotStartWith("OK");
        ImapFixture.Client client = fixture.connectClient();
        client.sendLine("tag LOGIN " + ImapFixture.USER + " " + ImapFixture.PASSWORD);
        assertThat(client.readUntil("")).doesNotContain("tag OK");
    }

    @Test
    void sieveConnectUploadsAScriptOverTls() throws IOException {
        fixture.tlsContext = TestCertificate.getServerContext();
        Path script = Files.writeString(directory.resolve("script"), "require \"imap4flags\";\naddflag \"$Done\";\n");
        Path commands =
                Files.writeString(directory.resolve("commands"), "upload " + script + " main\nactivate main\nlist\n");

        Assumptions.assumeTrue(Files.isExecutable(Path.of("/usr/bin/sieve-connect")), "sieve-connect is not installed");
        assertThat(TestProcess.runCommand(
                        "sh",
                        "-c",
                        "echo " + ImapFixture.PASSWORD + " | sieve-connect \"$@\"",
                        "sh",
                        "--server=127.0.0.1",
                        "--nosrv",
                        "--port=" + server.getLocalAddress().getPort(),
                        "--user=" + ImapFixture.USER,
                        "--notlsverify",
                        "--passwordfd=0",
                        "--exec=" + commands))
                .contains("\"main\" ACTIVE");
        fixture.deliverMessage("Subject: a\n\nb\n");
        assertThat(fixture.selectInbox().runCommand("FETCH 1 FLAGS")).contains("$Done");
    }
}

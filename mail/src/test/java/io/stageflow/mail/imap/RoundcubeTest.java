package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Debian's Roundcube, in PHP's own web server, has the IMAP server sort and thread its lists. */
class RoundcubeTest {
    @TempDir
    private Path directory;

    private final CookieManager cookies = new CookieManager();

    @AutoClose
    private final HttpClient browser = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .cookieHandler(cookies)
            .build();

    private String baseUrl = "";
    private int imapPort;

    @Test
    @Timeout(60)
    void sortsAndThreadsOnTheServer() throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory.resolve("index"))) {
            fixture.deliverMessage("Subject: pear\nDate: 3 Jan 2027 10:00 +0000\nMessage-ID: <1@a.test>\n\ntext\n");
            fixture.deliverMessage("Subject: quince\nDate: 1 Jan 2027 10:00 +0000\nMessage-ID: <2@a.test>\n\ntext\n");
            fixture.deliverMessage("Subject: apple\nDate: 4 Jan 2027 10:00 +0000\nMessage-ID: <3@a.test>\n\ntext\n");
            fixture.deliverMessage("Subject: Re: pear\nDate: 5 Jan 2027 10:00 +0000\nReferences: <1@a.test>\n\ntext\n");
            Process server = startRoundcube();
            imapPort = fixture.getPort();
            try {
                assertThat(listMatches("add_message_row\\((\\d+),", listInbox("date", "DESC", "list")))
                        .containsExactly("4", "3", "1", "2");
                assertThat(listMatches("add_message_row\\((\\d+),", listInbox("subject", "ASC", "list")))
                        .containsExactly("3", "1", "4", "2");
                String threads = listInbox("date", "ASC", "threads");
                assertThat(listMatches("add_message_row\\((\\d+),", threads)).containsExactly("2", "1", "4", "3");
                assertThat(listMatches("parent_uid\\W+(\\d+)", threads)).containsExactly("1");
                assertThat(Files.readString(directory.resolve("imap.log")))
                        .contains("UID SORT (DATE)", "UID SORT (SUBJECT)", "UID THREAD REFERENCES")
                        .doesNotContainPattern("S: A\\d+ (NO|BAD)");
            } finally {
                server.destroy();
                server.waitFor();
            }
        }
    }

    private Process startRoundcube() throws IOException {
        Files.copy(Path.of("/etc/roundcube/defaults.inc.php"), directory.resolve("defaults.inc.php"));
        ProcessBuilder builder = new ProcessBuilder(
                        "php",
                        "-d",
                        "session.save_path=" + directory,
                        "-d",
                        "opcache.enable=0",
                        "-q",
                        "-S",
                        "127.0.0.1:0")
                .directory(Path.of("/var/lib/roundcube").toFile())
                .redirectErrorStream(true);
        builder.environment().put("ROUNDCUBE_CONFIG_DIR", directory.toString());
        Process server = builder.start();
        baseUrl = listMatches("(http://[\\d.:]+)", server.inputReader(UTF_8).readLine())
                .getFirst();
        return server;
    }

    private void logIn() throws Exception {
        String token = listMatches("name=\"_token\" value=\"(\\w+)\"", sendRequest(createRequest("")))
                .getFirst();
        sendRequest(createRequest("_task=login")
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString("_action=login&_token=%s&_user=%s&_pass=%s"
                        .formatted(token, ImapFixture.USER, ImapFixture.PASSWORD))));
    }

    /** A session takes the order of its list from the configuration at its login. */
    private String listInbox(String sortColumn, String sortOrder, String listMode) throws Exception {
        Files.writeString(directory.resolve("config.inc.php"), """
                <?php
                $config = ['db_dsnw' => 'sqlite:///%1$s/roundcube.db', 'log_dir' => '%1$s', 'temp_dir' => '%1$s',
                    'imap_host' => '127.0.0.1:%2$d', 'imap_debug' => true, 'plugins' => [], 'skin' => 'elastic',
                    'message_sort_col' => '%3$s', 'message_sort_order' => '%4$s', 'default_list_mode' => '%5$s'];
                """.formatted(
                        directory, imapPort, sortColumn, sortOrder, listMode));
        cookies.getCookieStore().removeAll();
        logIn();
        return sendRequest(createRequest("_task=mail&_action=list&_mbox=INBOX&_remote=1"));
    }

    private HttpRequest.Builder createRequest(String query) {
        return HttpRequest.newBuilder(URI.create(baseUrl + "/?" + query));
    }

    private String sendRequest(HttpRequest.Builder request) throws Exception {
        return browser.send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static List<String> listMatches(String pattern, String text) {
        List<String> matches = Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(matches)
                .as("matches of pattern=%s in text=%s", pattern, text)
                .isNotEmpty();
        return matches;
    }
}

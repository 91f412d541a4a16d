package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jsoup.Connection;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;

/** Debian's Roundcube on PHP's own web server, and one browser session. */
final class Roundcube implements AutoCloseable {
    private static final Path INSTALL_DIRECTORY = Path.of("/var/lib/roundcube");

    private final Connection session = Jsoup.newSession();
    private final Path directory;
    private final Process process;
    private final String url;

    Roundcube(Path directory, int imapPort, int manageSievePort) throws IOException {
        assumeTrue(
                Files.exists(INSTALL_DIRECTORY.resolve("plugins/managesieve")), "roundcube-plugins is not installed");
        Files.writeString(Files.createDirectories(directory).resolve("config.inc.php"), """
                <?php
                $config['db_dsnw'] = 'sqlite:///%1$s/database';
                $config['log_dir'] = $config['temp_dir'] = '%1$s';
                $config['des_key'] = 'a key of 24 characters..';
                $config['plugins'] = ['managesieve'];
                $config['imap_host'] = '127.0.0.1:%2$d';
                $config['managesieve_host'] = 'tls://127.0.0.1:%3$d';
                $config['managesieve_conn_options'] = ['ssl' => ['verify_peer' => false, 'verify_peer_name' => false]];
                $config['managesieve_vacation'] = 1;
                """.formatted(
                        directory, imapPort, manageSievePort));
        Files.copy(INSTALL_DIRECTORY.resolve("config/defaults.inc.php"), directory.resolve("defaults.inc.php"));
        this.directory = directory;
        Files.createFile(directory.resolve("errors.log"));
        String address = "127.0.0.1:" + Ports.findFreePort();
        url = "http://" + address + "/";
        ProcessBuilder command = new ProcessBuilder("php", "-S", address, "-t", INSTALL_DIRECTORY.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("php.log").toFile());
        command.environment().put("ROUNDCUBE_CONFIG_DIR", directory.toString());
        process = command.start();
    }

    void logIn(String userName, String password) throws IOException, InterruptedException {
        while (true) {
            try {
                assertThat(submitForm("_task=login", "_user", Map.of("_user", userName, "_pass", password))
                                .title())
                        .contains("Inbox");
                return;
            } catch (ConnectException _) {
                assertThat(process.isAlive()).as("php is running").isTrue();
                Thread.sleep(100);
            }
        }
    }

    Document loadPage(String query) throws IOException {
        return session.newRequest(url + "?" + query).get();
    }

    /** Submits the form that has the field {@code fieldName}, with its defaults replaced by {@code values}. */
    Document submitForm(String query, String fieldName, Map<String, String> values) throws IOException {
        Document page = loadPage(query);
        List<Connection.KeyVal> fields =
                page.expectForm("form:has([name=" + fieldName + "])").formData();
        // The page's script appends brackets to the name of a list.
        fields.removeIf(field -> values.containsKey(field.key()) || values.containsKey(field.key() + "[]"));
        Connection.Response response = session.newRequest(url + "?" + query.replaceFirst("&.*", ""))
                .data(fields)
                .data(values)
                .method(Connection.Method.POST)
                .ignoreHttpErrors(true)
                .ignoreContentType(true)
                .execute();
        assertThat(response.statusCode())
                .as(Files.readString(directory.resolve("errors.log")))
                .isEqualTo(200);
        return response.parse();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}

package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.TokenVerifier;
import jakarta.mail.Session;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.apache.commons.codec.digest.Crypt;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins with OAuth tokens and by master users, on real nodes. */
class LoginMethodsTest {
    private static final String ISSUER = "https://issuer.example.test";

    private static final CountDownLatch slowResponseStart = new CountDownLatch(1);
    private static volatile boolean isIssuerSlow;

    @TempDir
    static Path directory;

    private static RSAKey key;
    private static HttpServer issuer;
    private static ProductionCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        key = new RSAKeyGenerator(2048).keyID("first").generate();
        issuer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        issuer.createContext("/keys", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                while (isIssuerSlow) {
                    exchange.getResponseBody().write(' ');
                    exchange.getResponseBody().flush();
                    slowResponseStart.countDown();
                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                }
                exchange.getResponseBody().write(new JWKSet(key).toString().getBytes(UTF_8));
            }
        });
        issuer.start();
        writeUsers(hashPassword());
        cluster = new ProductionCluster(directory, """
                directory.type = file
                directory.file = users.txt
                directory.domains = example.test
                directory.postmaster = alice@example.test
                imap.master_users = Support@example.test, temporary@example.test
                oauth.jwks_url = %s
                oauth.issuer = %s
                oauth.audience = imap
                oauth.user_claim = email
                oauth.scope = mail
                """.formatted(getUrl("/keys"), ISSUER));
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
        UserFiles.awaitUserFile(cluster, directory, "alice@example.test");
        cluster.runImap("alice", "CREATE OfAlice");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        issuer.stop(0);
    }

    @Test
    void acceptsTokensFromCurlAndJakartaMail() throws Exception {
        String token = createToken(claims -> claims.claim("groups", "x".repeat(8000)));
        Process curl = new ProcessBuilder(
                        "curl",
                        "-sS",
                        "--noproxy",
                        "*",
                        "--login-options",
                        "AUTH=OAUTHBEARER",
                        "-u",
                        "Alice@example.test",
                        "--oauth2-bearer",
                        token,
                        "imap://127.0.0.1:" + cluster.getPort(1, "imap"))
                .redirectErrorStream(true)
                .start();
        assertThat(new String(curl.getInputStream().readAllBytes(), UTF_8)).contains("OfAlice");

        Properties properties = new Properties();
        properties.setProperty("mail.imap.auth.mechanisms", "XOAUTH2");
        try (var store = Session.getInstance(properties).getStore("imap")) {
            store.connect("127.0.0.1", cluster.getPort(1, "imap"), "alice@example.test", token);
            assertThat(store.getFolder("OfAlice").exists()).isTrue();
        }
    }

    @Test
    void refusesInvalidTokensWithoutLockingTheAccount() throws Exception {
        SignedJWT symmetric = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("first").build(),
                createClaims().build());
        symmetric.sign(new MACSigner(key.toRSAPublicKey().getEncoded()));
        List<String> tokens = List.of(
                "",
                "a.b.c",
                new PlainJWT(createClaims().build()).serialize(),
                symmetric.serialize(),
                signToken(new RSAKeyGenerator(2048).keyID("first").generate(), createClaims()),
                createToken(claims -> claims.issuer(ISSUER + "/other")),
                createToken(claims -> claims.audience("other")),
                createToken(claims -> claims.expirationTime(createDate(-120))),
                createToken(claims -> claims.expirationTime(null)),
                createToken(claims -> claims.notBeforeTime(createDate(120))),
                createToken(claims -> claims.claim("scope", "mailing")),
                createToken(claims -> claims.claim("email_verified", false)),
                createToken(claims -> claims.claim("email", null)),
                createToken(claims -> claims.claim("email", "nobody@example.test")),
                createToken(claims -> claims.claim("email", "alias@example.test")),
                createToken(claims -> claims.claim("email", "disabled@example.test")));
        for (String token : tokens) {
            try (Client client = new Client("imap")) {
                assertThat(client.sendLine(formatBearer("alice@example.test", token)))
                        .as(token)
                        .isEqualTo("+ " + encodeBase64("{\"status\":\"invalid_token\"}"));
                assertThat(client.sendLine("AQ==")).startsWith("t NO [AUTHENTICATIONFAILED]");
                assertThat(client.sendLine("t LIST \"\" *")).doesNotStartWith("* LIST");
            }
        }
        assertThat(cluster.runImap("alice", "LIST \"\" OfAlice")).hasSize(1);
    }

    @Test
    void letsOnlyAMasterUserActAsAnother() throws Exception {
        String supportToken = createToken(claims -> claims.claim("email", "support@example.test"));
        String bobToken = createToken(claims -> claims.claim("email", "bob@example.test"));
        for (String command : List.of(
                formatPlain("alice@example.test\0support@example.test\0secret"),
                "t LOGIN \"alice@example.test*support@example.test\" secret",
                formatBearer("alice@example.test", supportToken))) {
            try (Client client = new Client("imap")) {
                assertThat(client.sendLine(command)).startsWith("t OK");
                assertThat(client.sendLine("t LIST \"\" OfAlice")).contains("OfAlice");
            }
        }
        for (String command : List.of(
                formatPlain("alice@example.test\0support@example.test\0wrong"),
                formatPlain("alice@example.test\0bob@example.test\0secret"),
                formatPlain("nobody@example.test\0support@example.test\0secret"),
                "t LOGIN \"alice@example.test*bob@example.test\" secret",
                formatBearer("alice@example.test", bobToken))) {
            try (Client client = new Client("imap")) {
                assertThat(client.sendLine(command)).as(command).startsWith("t NO [AUTH");
            }
        }
        cluster.waitUntil(
                "events --recipient alice@example.test",
                result -> result.output().contains("Logged in by the master user support@example.test"));
    }

    @Test
    void acceptsATokenForManageSieve() throws Exception {
        try (Client client = new Client("managesieve")) {
            String command = "AUTHENTICATE \"XOAUTH2\" \"%s\"";
            String response = "user=alice@example.test\1auth=Bearer %s\1\1";
            assertThat(client.sendLine(command.formatted(encodeBase64(response.formatted("x")))))
                    .startsWith("\"");
            assertThat(client.sendLine("\"\"")).startsWith("NO");
            assertThat(client.sendLine(
                            command.formatted(encodeBase64(response.formatted(createToken(claims -> claims))))))
                    .startsWith("OK");
        }
    }

    @Test
    void endsSessionsWhoseTokenExpiresOrWhoseUserIsDisabled() throws Exception {
        try (Client expiring = new Client("imap");
                Client disabled = new Client("imap");
                Client master = new Client("imap")) {
            assertThat(expiring.sendLine(
                            formatBearer("", createToken(claims -> claims.expirationTime(createDate(-50))))))
                    .startsWith("t OK");
            assertThat(disabled.sendLine(
                            formatBearer("", createToken(claims -> claims.claim("email", "temporary@example.test")))))
                    .startsWith("t OK");
            assertThat(master.sendLine(formatPlain("disabled@example.test\0temporary@example.test\0secret")))
                    .startsWith("t OK");

            writeUsers("*");
            UserFiles.awaitUserFile(cluster, directory, "alice@example.test");

            for (Client client : List.of(expiring, disabled, master)) {
                assertThat(client.reader.readLine()).startsWith("* BYE");
            }
        }
    }

    /** All users of a webmail server have one address, which may run 8 attempts at a time. */
    @Test
    void slowIssuerDelaysNoPasswordLogin() throws Exception {
        SignedJWT rotated = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("second").build(),
                createClaims().build());
        rotated.sign(new RSASSASigner(key));
        List<Client> waitingClients = new ArrayList<>();
        try (Client cached = new Client("imap");
                Client password = new Client("imap")) {
            assertThat(cached.sendLine(formatBearer("", createToken(claims -> claims))))
                    .startsWith("t OK");
            for (int index = 0; index < 10; index++) {
                waitingClients.add(new Client("imap"));
            }
            isIssuerSlow = true;
            for (Client client : waitingClients) {
                client.writeLine(formatBearer("", rotated.serialize()));
            }
            slowResponseStart.await();

            assertThat(password.sendLine(formatPlain("\0alice@example.test\0secret")))
                    .startsWith("t OK");
            for (Client client : waitingClients) {
                assertThat(client.reader.ready()).isFalse();
            }
            for (Client client : waitingClients) {
                assertThat(client.reader.readLine()).matches("\\+ .*|t NO \\[UNAVAILABLE.*");
            }
        } finally {
            isIssuerSlow = false;
            for (Client client : waitingClients) {
                client.close();
            }
        }
    }

    @Test
    void reportsMissingKeysAsAnOutage() throws Exception {
        TokenVerifier verifier = new TokenVerifier(
                new TokenVerifier.Options(URI.create(getUrl("/missing")).toURL(), ISSUER, "imap", "email", ""));
        String token = createToken(claims -> claims);
        assertThatThrownBy(() -> verifier.verifyToken(token)).isInstanceOf(UnavailableException.class);
    }

    private static String getUrl(String path) {
        return "http://127.0.0.1:" + issuer.getAddress().getPort() + path;
    }

    private static String hashPassword() {
        return Crypt.crypt("secret", "$6$salt");
    }

    private static void writeUsers(String temporaryHash) throws IOException {
        Files.writeString(directory.resolve("users.txt"), """
                user alice@example.test %1$s id=alice
                user bob@example.test %1$s id=bob
                user support@example.test %1$s id=support
                user temporary@example.test %2$s id=temporary
                user disabled@example.test * id=disabled
                alias alias@example.test alice@example.test
                """.formatted(hashPassword(), temporaryHash));
    }

    private static Date createDate(int offsetSeconds) {
        return Date.from(Instant.now().plusSeconds(offsetSeconds));
    }

    private static JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience("imap")
                .expirationTime(createDate(3600))
                .claim("scope", "openid mail")
                .claim("email", "alice@example.test");
    }

    private static String createToken(UnaryOperator<JWTClaimsSet.Builder> change) throws JOSEException {
        return signToken(key, change.apply(createClaims()));
    }

    private static String signToken(RSAKey signingKey, JWTClaimsSet.Builder claims) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("first").build(), claims.build());
        token.sign(new RSASSASigner(signingKey));
        return token.serialize();
    }

    private static String formatBearer(String userName, String token) {
        return "t AUTHENTICATE OAUTHBEARER "
                + encodeBase64("n,%s,\1auth=Bearer %s\1\1".formatted(userName.isEmpty() ? "" : "a=" + userName, token));
    }

    private static String formatPlain(String response) {
        return "t AUTHENTICATE PLAIN " + encodeBase64(response);
    }

    private static String encodeBase64(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    }

    private static final class Client implements AutoCloseable {
        final BufferedReader reader;
        private final Socket socket;

        Client(String listener) throws IOException {
            socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(1, listener));
            socket.setSoTimeout(90_000);
            reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            String greeting = "";
            while (!greeting.matches("(?s).*(^\\* |\n)OK.*")) {
                greeting += reader.readLine() + "\n";
            }
            assertThat(greeting).contains("OAUTHBEARER", "XOAUTH2");
        }

        void writeLine(String line) throws IOException {
            socket.getOutputStream().write((line + "\r\n").getBytes(UTF_8));
        }

        /** Returns the first line of the response. */
        String sendLine(String line) throws IOException {
            writeLine(line);
            return reader.readLine();
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}

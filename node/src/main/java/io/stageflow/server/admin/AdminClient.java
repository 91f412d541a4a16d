package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A client for the admin API. It tries its nodes in turn, and repeats a request whose response is lost. */
public final class AdminClient implements AutoCloseable {
    /** One attempt of a request. */
    public interface Call<T> {
        T sendRequest() throws InterruptedException;
    }

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    /** A repetition of these requests would not count the items that the first attempt has taken. */
    private static final String UNREPEATABLE_PATH_PREFIX = "/failed-items/";

    private static final byte[] NO_BODY = {};

    private final List<URI> urls;
    private final @Nullable Path tokenFile;
    private final String tokenScheme;
    private final HttpClient client;
    private volatile @Nullable URI lastAnsweredUrl;

    public AdminClient(List<URI> urls, AdminCredentials credentials) throws IOException {
        this(urls, credentials, List.of());
    }

    /** If a URL has an IP address, the certificate must be for that address or for the name in {@code serverNames}. */
    public AdminClient(List<URI> urls, AdminCredentials credentials, List<SNIServerName> serverNames)
            throws IOException {
        this.urls = urls;
        tokenScheme = credentials.getScheme();
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PROBE_TIMEOUT);
        tokenFile = switch (credentials) {
            case AdminCredentials.Directory(Path directory) -> {
                SSLContext context = NodeCredentials.createClientContext(directory);
                SSLParameters parameters = context.getDefaultSSLParameters();
                parameters.setServerNames(serverNames);
                builder.sslContext(context).sslParameters(parameters);
                yield directory.resolve(BearerToken.ADMIN_FILE_NAME);
            }
            case AdminCredentials.TokenFile(Path file) -> file;
            case AdminCredentials.Anonymous _ -> null;
        };
        client = builder.build();
    }

    public static URI parseUrl(String value) {
        URI url = URI.create(value);
        if (url.getHost() == null || !value.matches("https?://.*")) {
            throw new IllegalArgumentException("expected http://host:port or https://host:port");
        }
        return url;
    }

    /**
     * Returns the JSON response of the first node that answers, or throws {@link UserError} with the node's error
     * message.
     */
    public <T> T sendRequest(String method, String path, Map<String, ?> parameters, Class<T> responseType)
            throws InterruptedException {
        String target = parameters.isEmpty()
                ? path
                : parameters.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + URLEncoder.encode(String.valueOf(entry.getValue()), UTF_8))
                        .collect(Collectors.joining("&", path + "?", ""));
        return Json.MAPPER.readValue(sendToAnyNode(method, target, NO_BODY), responseType);
    }

    /** Like {@link #sendRequest}, for a route of {@link AdminServer#addBinaryRoute}. */
    public byte[] exchangeBytes(String path, byte[] request) throws InterruptedException {
        return sendToAnyNode("POST", path, request);
    }

    private byte[] sendToAnyNode(String method, String target, byte[] body) throws InterruptedException {
        String lastFailure = "";
        URI preferredUrl = lastAnsweredUrl;
        for (URI url : Stream.concat(Stream.ofNullable(preferredUrl), urls.stream())
                .distinct()
                .toList()) {
            boolean isSent = false;
            try {
                if (!url.equals(preferredUrl)) {
                    // A paused node accepts connections, and would use up the whole request timeout.
                    sendHttpRequest("GET", url.resolve("/ready"), NO_BODY, PROBE_TIMEOUT);
                }
                isSent = true;
                HttpResponse<byte[]> response = sendHttpRequest(method, url.resolve(target), body, REQUEST_TIMEOUT);
                lastAnsweredUrl = url;
                if (response.statusCode() != 200) {
                    String message =
                            Json.MAPPER.readTree(response.body()).path("error").asString();
                    throw response.statusCode() == 503 ? createTemporaryError(message) : new UserError(message);
                }
                return response.body();
            } catch (IOException failure) {
                lastFailure = url + ": " + failure;
                if (isSent && target.startsWith(UNREPEATABLE_PATH_PREFIX)) {
                    throw new UserError(
                            "the outcome is unknown, and the request may still be running; " + lastFailure, failure);
                }
            }
        }
        throw createTemporaryError("no node answered; " + lastFailure);
    }

    /** Repeats a POST request while it fails temporarily, for at most {@code timeout}. Reports each new failure. */
    public <T> T repeatRequest(String path, Class<T> responseType, Duration timeout, Consumer<String> onFailure)
            throws InterruptedException {
        return repeatCall(() -> sendRequest("POST", path, Map.of(), responseType), timeout, onFailure);
    }

    public boolean hasReachedNode() {
        return lastAnsweredUrl != null;
    }

    /** Like {@link #repeatRequest}, for any request. */
    public static <T> T repeatCall(Call<T> call, Duration timeout, Consumer<String> onFailure)
            throws InterruptedException {
        Instant deadline = Instant.now().plus(timeout);
        for (String lastMessage = ""; ; Thread.sleep(RETRY_INTERVAL)) {
            try {
                return call.sendRequest();
            } catch (UserError error) {
                if (!error.isTemporary() || Instant.now().isAfter(deadline)) {
                    throw error;
                }
                if (!lastMessage.equals(error.getMessage())) {
                    lastMessage = String.valueOf(error.getMessage());
                    onFailure.accept(lastMessage);
                }
            }
        }
    }

    private static UserError createTemporaryError(String message) {
        return new UserError(message, new UnavailableException(message));
    }

    /** Returns the status of the node at {@code url}, or empty if it does not answer. */
    public Optional<NodeStatus> fetchStatus(URI url) throws InterruptedException {
        try {
            return Optional.of(sendHttpRequest("GET", url.resolve("/status"), NO_BODY, PROBE_TIMEOUT))
                    .filter(response -> response.statusCode() == 200)
                    .map(response -> Json.MAPPER.readValue(response.body(), NodeStatus.class));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns empty while the file is absent, since a node creates it only when it starts. */
    private Optional<String> readToken() {
        try {
            return tokenFile == null ? Optional.empty() : Optional.of(BearerToken.readFile(tokenFile));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new UserError("cannot read the admin token: " + UserError.describeFailure(failure), failure);
        }
    }

    private HttpResponse<byte[]> sendHttpRequest(String method, URI url, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .timeout(timeout)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (url.getScheme().equals(tokenScheme)) {
            readToken().ifPresent(token -> request.header("Authorization", "Bearer " + token));
        }
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        if (Collections.disjoint(
                response.headers().allValues("Content-Type"), List.of("application/json", AdminServer.BINARY_TYPE))) {
            throw new IOException("the response is not from a Stageflow admin API");
        }
        return response;
    }
}

package io.stageflow.server.admin;

import io.stageflow.server.config.Json;
import io.stageflow.server.node.NodeStatus;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The commands' client for the admin API. */
public final class AdminClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    /** Returns the status of each {@code host:port}, or empty for a node that does not answer. */
    public List<Optional<NodeStatus>> fetchStatuses(List<String> addresses) {
        return addresses.stream().map(this::fetchStatus).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private CompletableFuture<Optional<NodeStatus>> fetchStatus(String address) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/status"))
                .timeout(TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> failure == null && response.statusCode() == 200
                        ? Optional.of(Json.MAPPER.readValue(response.body(), NodeStatus.class))
                        : Optional.empty());
    }
}

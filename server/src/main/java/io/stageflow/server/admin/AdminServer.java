package io.stageflow.server.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP admin API of a node. Handlers run on virtual threads and may block. */
public final class AdminServer {
    /** Produces the response to one request. */
    public interface Handler {
        Response handleRequest(HttpExchange exchange) throws Exception;
    }

    /** A complete HTTP response. */
    public record Response(int statusCode, String contentType, byte[] body) {
        public static Response createJson(int statusCode, Object value) {
            return new Response(statusCode, "application/json", Json.MAPPER.writeValueAsBytes(value));
        }

        public static Response createError(int statusCode, String message) {
            return createJson(statusCode, Map.of("error", message));
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);

    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();

    public void addRoute(String method, String path, Handler handler) {
        handlers.put(method + " " + path, handler);
    }

    public void start(InetSocketAddress address) throws IOException {
        HttpServer server = HttpServer.create(address, 0, "/", this::serveExchange);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private void serveExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }

    private Response createResponse(HttpExchange exchange) {
        String route =
                exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
        Handler handler = handlers.get(route);
        try {
            return handler == null
                    ? Response.createError(404, "no such route: " + route)
                    : handler.handleRequest(exchange);
        } catch (Exception exception) {
            return switch (Futures.unwrapFailure(exception)) {
                case UserError error -> Response.createError(400, String.valueOf(error.getMessage()));
                case UnavailableException error -> Response.createError(503, String.valueOf(error.getMessage()));
                case Throwable defect -> {
                    LOGGER.error("route={} failed", route, defect);
                    yield Response.createError(500, "internal error; see the node's log");
                }
            };
        }
    }
}

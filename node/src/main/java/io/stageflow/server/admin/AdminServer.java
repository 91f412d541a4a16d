package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.NodeCredentials;
import io.stageflow.server.tls.ReloadingKeyManager;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP admin API of a node. Each request has its own thread, so handlers may block. */
public final class AdminServer implements AutoCloseable {
    /** Produces the response to one request. */
    public interface Handler {
        Response handleRequest(HttpExchange exchange) throws Exception;
    }

    /** Produces the body of the response from that of the request. */
    public interface BinaryHandler {
        byte[] handleRequest(InputStream request) throws Exception;
    }

    /** Decides on a request that has the admin token. */
    public interface ClientCheck {
        /** Returns why the request is refused, or empty if it may run. */
        Optional<String> findRefusal(HttpExchange exchange, InetAddress clientAddress);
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
    static final String BINARY_TYPE = "application/octet-stream";

    /** A request up to this size is read before its handler runs, so that the handler may wait. */
    private static final int MAX_BUFFERED_REQUEST_BYTES = 2 << 20;
    /** Covers the TLS handshake and the whole request. */
    static final int REQUEST_TIMEOUT_SECONDS = 10;
    /** Covers the handler and the transmission of its response. */
    static final int RESPONSE_TIMEOUT_SECONDS = 300;

    /** These also accept the token that a reload would read, which is the only one that its client has. */
    private static final Set<String> RELOAD_PATHS = Set.of("/reload", "/reload/self");

    /** These reveal no mail and no address. Over plain HTTP, reading them needs no token. */
    private static final Set<String> MONITORING_PATHS =
            Set.of("/metrics", "/status", "/copysets", "/cluster", "/history");

    private static final int IDLE_CHECK_INTERVAL_MILLIS = 1000;

    private final InetSocketAddress address;
    private final @Nullable Supplier<NodeCredentials> credentials;
    private final @Nullable Path tokenFile;
    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    private final Set<String> uploadRoutes = ConcurrentHashMap.newKeySet();
    private final RequestThreads requestThreads = new RequestThreads();
    private volatile @Nullable Handler defaultHandler;
    private volatile ClientCheck clientCheck = (_, _) -> Optional.empty();
    private @Nullable HttpServer runningServer;
    private volatile @Nullable AdminProxy runningProxy;

    /** Serves HTTPS, with the token of {@code credentials}. */
    public AdminServer(InetSocketAddress address, Supplier<NodeCredentials> credentials) {
        this.address = address;
        this.credentials = credentials;
        this.tokenFile = null;
    }

    /** Serves plain HTTP, with the token that {@code tokenFile} holds at the time of each request. */
    public AdminServer(InetSocketAddress address, Path tokenFile) {
        this.address = address;
        this.credentials = null;
        this.tokenFile = tokenFile;
    }

    public void addRoute(String method, String path, Handler handler) {
        handlers.put(method + " " + path, protectHandler(handler));
    }

    /** Adds a POST route for {@link AdminClient#exchangeBytes}. */
    public void addBinaryRoute(String path, BinaryHandler handler) {
        uploadRoutes.add("POST " + path);
        addRoute("POST", path, exchange -> {
            InputStream body = exchange.getRequestBody();
            InputStream request = new SequenceInputStream(
                    new ByteArrayInputStream(body.readNBytes(MAX_BUFFERED_REQUEST_BYTES)), body);
            byte[] response = handler.handleRequest(request);
            request.transferTo(OutputStream.nullOutputStream());
            return new Response(200, BINARY_TYPE, response);
        });
    }

    /** Sets the handler of requests that match no route. */
    public void setDefaultRoute(Handler handler) {
        defaultHandler = protectHandler(handler);
    }

    public void setClientCheck(ClientCheck clientCheck) {
        this.clientCheck = clientCheck;
    }

    private Handler protectHandler(Handler handler) {
        return exchange -> {
            Response refusal = checkAccess(exchange);
            if (refusal != null) {
                return refusal;
            }
            requestThreads.exemptCurrentThread();
            Objects.requireNonNull(runningProxy).authorizeConnection(exchange.getRemoteAddress());
            return handler.handleRequest(exchange);
        };
    }

    /** Adds a GET route that needs no token. */
    public void addPublicRoute(String path, Handler handler) {
        handlers.put("GET " + path, handler);
    }

    /** Returns a required query parameter. */
    public static String getParameter(HttpExchange exchange, String name) {
        return getParameter(exchange, name, value -> value);
    }

    public static <T> T getParameter(HttpExchange exchange, String name, Settings.ValueParser<T> parser) {
        String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
        String pair = Stream.of(query.split("&"))
                .filter(candidate -> candidate.startsWith(name + "="))
                .findFirst()
                .orElseThrow(() -> new UserError("the parameter " + name + " is required"));
        try {
            return Objects.requireNonNull(
                    parser.parseValue(
                            URLDecoder.decode(RequestTargets.escapeTarget(pair.substring(name.length() + 1)), UTF_8)),
                    "the value must not be null");
        } catch (Exception failure) {
            throw new UserError(new String(pair.getBytes(ISO_8859_1), UTF_8) + ": " + failure.getMessage(), failure);
        }
    }

    /** Returns the port on which the server listens. */
    public int start() throws IOException {
        // Headers and body are separate writes, so each response would wait for a delayed acknowledgment.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(REQUEST_TIMEOUT_SECONDS));
        System.setProperty("sun.net.httpserver.maxRspTime", String.valueOf(RESPONSE_TIMEOUT_SECONDS));
        System.setProperty("sun.net.httpserver.clockTick", String.valueOf(IDLE_CHECK_INTERVAL_MILLIS));
        HttpServer server = credentials == null ? HttpServer.create() : createHttpsServer(credentials);
        server.createContext("/", this::serveExchange);
        server.setExecutor(requestThreads);
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ConnectionLimit.MAX_CONNECTION_COUNT);
        server.start();
        runningServer = server;
        AdminProxy proxy = new AdminProxy(server.getAddress());
        runningProxy = proxy;
        try {
            return proxy.bindAddress(address);
        } catch (IOException failure) {
            close();
            throw failure;
        }
    }

    @Override
    public void close() {
        if (runningProxy != null) {
            runningProxy.close();
        }
        if (runningServer != null) {
            runningServer.stop(0);
        }
    }

    private static HttpsServer createHttpsServer(Supplier<NodeCredentials> credentials) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(ReloadingKeyManager.createServerContext(credentials)));
        return server;
    }

    private @Nullable Response checkAccess(HttpExchange exchange) {
        if (credentials == null
                && MONITORING_PATHS.contains(exchange.getRequestURI().getPath())
                && exchange.getRequestMethod().matches("GET|HEAD")) {
            return hasToken(exchange) ? null : checkOrigin(exchange);
        }
        if (!hasToken(exchange)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            return Response.createError(
                    401,
                    "the admin token is missing or wrong"
                            + (credentials == null
                                    ? "; the node has it in the file of %s, by default %s in its data directory"
                                            .formatted(AdminCredentials.TOKEN_FILE_KEY, BearerToken.ADMIN_FILE_NAME)
                                    : ""));
        }
        if (credentials == null) {
            return null;
        }
        return Objects.requireNonNull(runningProxy)
                .findClientAddress(exchange.getRemoteAddress())
                .map(clientAddress -> clientCheck.findRefusal(exchange, clientAddress))
                .orElse(Optional.of("the client's connection to the admin port is closed"))
                .map(reason -> Response.createError(403, reason))
                .orElse(null);
    }

    private boolean hasToken(HttpExchange exchange) {
        String header = getHeader(exchange, "Authorization");
        if (credentials == null) {
            return !header.isEmpty() && BearerToken.matchesFile(Objects.requireNonNull(tokenFile), header);
        }
        return BearerToken.matchesHeader(credentials.get().getAdminToken(), header)
                || (RELOAD_PATHS.contains(exchange.getRequestURI().getPath())
                        && credentials.get().matchesTokenFile(header));
    }

    private @Nullable Response checkOrigin(HttpExchange exchange) {
        // Without a token, a web page in the operator's browser must not reach the API, directly or by DNS rebinding.
        boolean hasForeignHost = address.getAddress().isLoopbackAddress()
                && !getHeader(exchange, "Host").matches("(?i)(localhost|[\\d.]*|\\[.*])(:\\d+)?");
        return hasForeignHost || !getHeader(exchange, "Origin").isEmpty()
                ? Response.createError(
                        403, "a request without a token must name localhost or an IP address, and have no Origin")
                : null;
    }

    private static String getHeader(HttpExchange exchange, String name) {
        return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
    }

    private void serveExchange(HttpExchange exchange) throws IOException {
        try (exchange) {

            boolean isHead = exchange.getRequestMethod().equals("HEAD");
            String route = (isHead ? "GET" : exchange.getRequestMethod()) + " "
                    + exchange.getRequestURI().getPath();
            if (!uploadRoutes.contains(route)) {
                // The request timeout runs until the body has been read.
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            }
            Handler handler = handlers.getOrDefault(
                    route,
                    Objects.requireNonNullElse(
                            defaultHandler, _ -> Response.createError(404, "no such route: " + route)));
            Response response = createResponse(route, () -> handler.handleRequest(exchange));
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders()
                    .set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
            exchange.sendResponseHeaders(response.statusCode(), isHead ? -1 : response.body().length);
            if (!isHead) {
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    /** Calls {@code handler} and converts its failure to an error response. */
    static Response createResponse(String route, Callable<Response> handler) {
        try {
            return handler.call();
        } catch (Exception exception) {
            return switch (Futures.unwrapFailure(exception)) {
                case UserError error -> Response.createError(400, String.valueOf(error.getMessage()));
                case IllegalArgumentException error -> Response.createError(400, String.valueOf(error.getMessage()));
                case UnavailableException error -> Response.createError(503, String.valueOf(error.getMessage()));
                case Throwable defect -> {
                    LOGGER.error("route={} failed", route, defect);
                    yield Response.createError(500, "internal error; see the node's log");
                }
            };
        }
    }
}

package io.stageflow.server.http;

import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OutcomeUnknownException;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.server.http.HttpFrontEnd.Request;
import io.stageflow.server.http.HttpFrontEnd.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A route that commits each request to {@code source}. */
record SourceRoute<I>(
        String path,
        Source<I> source,
        HttpFrontEnd.Route<I> parser,
        Function<I, String> keyFunction,
        boolean awaitsResult)
        implements HttpFrontEnd.SessionRoute {
    static final String IDEMPOTENCY_HEADER = "Idempotency-Key";

    private static final Map<OverloadReason, Response> REFUSALS = new ConcurrentHashMap<>();

    /** Admission comes first, so that an overloaded node does not parse the body. */
    @Override
    public CompletableFuture<Response> handleRequest(HttpFrontEnd.Sessions sessions, Request request)
            throws IOException {
        return switch (sessions.getSession(source).admitRequest(request.body().length, 1)) {
            case Admission.Refused<I>(OverloadReason reason) -> getRefusal(reason);
            case Admission.Admitted<I>(Upload<I> upload) -> {
                try {
                    yield commitRequest(upload, request);
                } finally {
                    upload.abort();
                }
            }
        };
    }

    private CompletableFuture<Response> commitRequest(Upload<I> upload, Request request) throws IOException {
        // The header's specification has a quoted string, but most clients send a bare one.
        String idempotencyKey = request.findHeader(IDEMPOTENCY_HEADER)
                .map(value -> value.replaceFirst("^\"(.*)\"$", "$1"))
                .orElse(null);
        RequestContent content = new RequestContent(path, request);
        I input = content.parseRequest(parser);
        String key = keyFunction.apply(input);
        OverloadReason reason = source.checkKey(key);
        if (reason != null) {
            return getRefusal(reason);
        }
        if (upload.writeBody(ByteBuffer.wrap(request.body())).isCompletedExceptionally()) {
            return getRefusal(OverloadReason.MEMORY_FULL);
        }
        return idempotencyKey == null && !awaitsResult
                ? upload.commit(List.of(key), input).thenApply(id -> Response.createObject(202, "id", id))
                : upload.commitTracked(
                                key,
                                input,
                                new TrackingOptions(
                                        idempotencyKey,
                                        content.computeHash(),
                                        content.computeFormerHash(),
                                        awaitsResult))
                        .thenApply(SourceRoute::createResponse)
                        .exceptionallyCompose(
                                failure -> Futures.unwrapFailure(failure) instanceof OutcomeUnknownException unknown
                                        ? CompletableFuture.completedFuture(Response.createObject(
                                                503, "error", String.valueOf(unknown.getMessage())))
                                        : CompletableFuture.failedFuture(failure));
    }

    private static Response createResponse(RequestOutcome outcome) {
        if (outcome.isConflict()) {
            return Response.createObject(
                    422,
                    "error",
                    "request " + outcome.requestId() + " has this " + IDEMPOTENCY_HEADER + " and other content");
        }
        byte[] result = outcome.result();
        return result == null ? Response.createObject(202, "id", outcome.requestId()) : new Response(200, result);
    }

    private static CompletableFuture<Response> getRefusal(OverloadReason reason) {
        return CompletableFuture.completedFuture(
                REFUSALS.computeIfAbsent(reason, _ -> Response.createObject(429, "error", reason.name())));
    }
}

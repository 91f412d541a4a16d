package io.stageflow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.server.config.Json;
import io.stageflow.server.http.HttpFrontEnd.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * What a request must share with an earlier one to be its repetition: the path, the parameters, the body and the
 * headers that its route reads. The route's result does not count, because it may hold a time or a random id.
 *
 * <p>Partitions store a hash for a day, so both hash functions are part of the stored format.
 */
final class RequestContent {
    private final String path;
    private final Request request;
    private final Map<String, List<String>> readHeaders = new TreeMap<>();

    RequestContent(String path, Request request) {
        this.path = path;
        this.request = request;
    }

    <I> I parseRequest(HttpFrontEnd.Route<I> parser) throws IOException {
        return parser.handleRequest(new Request(request.parameters(), request.body(), this::readHeader));
    }

    /** Call it after {@link #parseRequest}. */
    long computeHash() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(Json.encodeCompactly(List.of(path, new TreeMap<>(request.parameters()), readHeaders)));
            return ByteBuffer.wrap(digest.digest(request.body())).getLong();
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Returns the hash of the outcomes that were stored below format version 2. */
    long computeFormerHash() {
        CRC32C checksum = new CRC32C();
        checksum.update(new TreeMap<>(request.parameters()).toString().getBytes(UTF_8));
        checksum.update(request.body());
        return checksum.getValue();
    }

    /** An absent header does not count, so a new optional header of a route keeps the hashes of earlier requests. */
    private List<String> readHeader(String name) {
        List<String> values = request.headers().apply(name);
        if (!values.isEmpty()) {
            readHeaders.put(name.toLowerCase(Locale.ROOT), values);
        }
        return values;
    }
}

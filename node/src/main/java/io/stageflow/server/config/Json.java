package io.stageflow.server.config;

import io.stageflow.core.graph.Codec;
import java.io.IOException;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The JSON conventions of files, command output and the admin API. */
public final class Json {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private static final JsonMapper COMPACT_MAPPER = MAPPER.rebuild()
            .disable(SerializationFeature.INDENT_OUTPUT)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private Json() {}

    /** Returns {@code value} as JSON on one line. */
    public static byte[] encodeCompactly(Object value) {
        return COMPACT_MAPPER.writeValueAsBytes(value);
    }

    /** Returns a codec for the edges of a graph. {@code type} is usually a record. */
    public static <T> Codec<T> createCodec(Class<T> type) {
        return Codec.of(Json::encodeCompactly, bytes -> {
            try {
                return Optional.ofNullable(COMPACT_MAPPER.readValue(bytes, type))
                        .orElseThrow(() -> new IOException("the JSON value is null"));
            } catch (JacksonException failure) {
                throw new IOException(failure.getOriginalMessage(), failure);
            }
        });
    }
}

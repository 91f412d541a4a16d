package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A {@link KeyedCall} as bytes: the size of its name (4), its name in UTF-8, and its argument. */
final class CallEncoding {
    private CallEncoding() {}

    static <A> byte[] encodeCall(KeyedCall<A, ?> call, A argument) {
        byte[] name = call.name().getBytes(UTF_8);
        byte[] encodedArgument = call.argumentCodec().encode(argument);
        return ByteBuffer.allocate(Integer.BYTES + name.length + encodedArgument.length)
                .putInt(name.length)
                .put(name)
                .put(encodedArgument)
                .array();
    }

    static <R> R decodeResult(KeyedCall<?, R> call, byte[] result) {
        return Codec.decodeTrusted(call.resultCodec()::decode, result);
    }

    /** Runs the element of {@code calls} that {@code encodedCall} names. A command needs a {@link KeyedState}. */
    static byte[] runCall(List<KeyedCall<?, ?>> calls, KeyedView state, byte[] encodedCall, boolean isCommand) {
        int nameSize = ByteBuffer.wrap(encodedCall).getInt();
        String name = new String(encodedCall, Integer.BYTES, nameSize, UTF_8);
        KeyedCall<?, ?> call = calls.stream()
                .filter(candidate ->
                        candidate.name().equals(name) && (candidate instanceof KeyedCall.Command) == isCommand)
                .findFirst()
                .orElseThrow(() -> new UnsupportedOperationException("listCalls() lacks name=" + name));
        return runHandler(call, state, Arrays.copyOfRange(encodedCall, Integer.BYTES + nameSize, encodedCall.length));
    }

    private static <A, R> byte[] runHandler(KeyedCall<A, R> call, KeyedView state, byte[] encodedArgument) {
        A argument = Codec.decodeTrusted(call.argumentCodec()::decode, encodedArgument);
        R result = switch (call) {
            case KeyedCall.Command<A, R> command -> command.handler().apply((KeyedState) state, argument);
            case KeyedCall.Query<A, R> query -> query.handler().apply(state, argument);
        };
        return call.resultCodec().encode(result);
    }
}

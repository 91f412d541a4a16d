package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.mail.proto.RegisterUpdate;
import java.util.function.UnaryOperator;

/** Blocking access to one register of the {@link RegistryStage}. */
record Register(KeyedClient client, String name, int index) {
    ByteString readValue() {
        return ByteString.copyFrom(
                client.runQuery(getKey(), RegistryStage.encodeIndex(index)).join());
    }

    ByteString readStaleValue() {
        return ByteString.copyFrom(
                client.runStaleQuery(getKey(), RegistryStage.encodeIndex(index)).join());
    }

    /** Returns a positive number if this register's partition may have lost updates. */
    long readLossGeneration() {
        ByteString value = new Register(client, name, RegistryStage.LOSS_GENERATION_INDEX).readValue();
        return value.isEmpty() ? 0 : value.asReadOnlyByteBuffer().getLong();
    }

    /** Applies {@code change} atomically and returns the new value. An unchanged value is not written. */
    ByteString updateValue(UnaryOperator<ByteString> change) {
        return updateValue(readValue(), change);
    }

    /**
     * As {@link #updateValue}, but an empty register takes one request instead of two. {@code change} must be
     * idempotent.
     */
    ByteString createOrUpdateValue(UnaryOperator<ByteString> change) {
        byte[] creation = encodeUpdate(ByteString.EMPTY, change.apply(ByteString.EMPTY));
        return updateValue(
                ByteString.copyFrom(client.runQueryOrCommand(getKey(), RegistryStage.encodeIndex(index), creation)
                        .join()),
                change);
    }

    private ByteString updateValue(ByteString firstValue, UnaryOperator<ByteString> change) {
        ByteString value = firstValue;
        while (true) {
            ByteString newValue = change.apply(value);
            if (!newValue.equals(value)) {
                value = ByteString.copyFrom(client.executeCommand(getKey(), encodeUpdate(value, newValue))
                        .join());
            }
            if (newValue.equals(value)) {
                return value;
            }
        }
    }

    private byte[] encodeUpdate(ByteString expectedValue, ByteString newValue) {
        return RegisterUpdate.newBuilder()
                .setIndex(index)
                .setExpectedValue(expectedValue)
                .setNewValue(newValue)
                .build()
                .toByteArray();
    }

    private String getKey() {
        return RegistryStage.KEY_PREFIX + name;
    }
}

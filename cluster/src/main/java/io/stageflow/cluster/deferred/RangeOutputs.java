package io.stageflow.cluster.deferred;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.proto.RangeOutput;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedOutput;

/** Converts outputs to and from their form in requests. */
final class RangeOutputs {
    private RangeOutputs() {}

    static RangeOutput encodeOutput(KeyedOutput output) {
        return RangeOutput.newBuilder()
                .setSequence(output.sequence())
                .setKey(output.key())
                .setValue(UnsafeByteOperations.unsafeWrap(output.value()))
                .setBodyReference(UnsafeByteOperations.unsafeWrap(output.body().encoded()))
                .setStageName(output.stageName())
                .build();
    }

    static KeyedOutput decodeOutput(RangeOutput encoded) {
        return new KeyedOutput(
                encoded.getSequence(),
                encoded.getKey(),
                encoded.getValue().toByteArray(),
                new BodyReference(encoded.getBodyReference().toByteArray()),
                encoded.getStageName());
    }
}

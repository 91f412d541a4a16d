package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.CopiedEffects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an operation reports to watchers and metrics, on every replica. */
final class OperationEffects {
    final List<String> changedKeys;

    /** By stage name. */
    final Map<String, Integer> appliedItemCounts;

    int duplicateCount;

    OperationEffects() {
        changedKeys = new ArrayList<>();
        appliedItemCounts = new HashMap<>();
    }

    OperationEffects(CopiedEffects copied) {
        changedKeys = copied.getChangedKeysList();
        appliedItemCounts = copied.getAppliedItemCountsMap();
        duplicateCount = copied.getDuplicateCount();
    }

    ByteString encodeEffects(int codeFingerprint) {
        CopiedEffects.Builder effects =
                CopiedEffects.newBuilder().setCodeFingerprint(codeFingerprint).setDuplicateCount(duplicateCount);
        changedKeys.forEach(effects::addChangedKeys);
        appliedItemCounts.forEach(effects::putAppliedItemCounts);
        return effects.build().toByteString();
    }
}

package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.LdapIdRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Notices that the directory's ids have changed as a whole, as after an import without them. One entry with a new id is
 * a new user, but not if most of a sample of known ids has disappeared together. Thread-safe; methods block.
 */
final class LdapIdSample {
    private static final int MAX_ID_COUNT = 16;
    private static final int MIN_MISSING_COUNT = 2;
    private static final Duration CHECK_INTERVAL = Duration.ofMinutes(10);

    private final AccountRegistry registry;
    private final Predicate<String> entryExists;
    private final Set<String> candidateIds = ConcurrentHashMap.newKeySet();
    private volatile long nextCheckNanos = System.nanoTime();
    private volatile boolean isFull;

    /** {@code entryExists} throws unless the directory's answer is certain. */
    LdapIdSample(AccountRegistry registry, Predicate<String> entryExists) {
        this.registry = registry;
        this.entryExists = entryExists;
    }

    /** Does not block. */
    void offerId(String entryId) {
        if (!isFull && candidateIds.size() < MAX_ID_COUNT) {
            candidateIds.add(entryId);
        }
    }

    /** Adds the offered ids, and replaces those of users who were deleted one at a time. */
    void maintainSample() {
        if (candidateIds.isEmpty() && System.nanoTime() - nextCheckNanos < 0) {
            return;
        }
        List<String> newIds = List.copyOf(candidateIds);
        candidateIds.removeAll(newIds);
        List<String> sampleIds = readRecord().getSampleIdsList();
        List<String> missingIds = listMissingIds(sampleIds);
        nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
        if (isMostMissing(missingIds, sampleIds)) {
            return;
        }
        LdapIdRecord result = updateRecord(builder -> {
            List<String> ids = new ArrayList<>(builder.getSampleIdsList());
            ids.removeAll(missingIds);
            ids.addAll(newIds);
            builder.clearSampleIds()
                    .addAllSampleIds(ids.stream().distinct().limit(MAX_ID_COUNT).toList());
        });
        isFull = result.getSampleIdsCount() == MAX_ID_COUNT;
    }

    boolean haveIdsChanged() {
        List<String> sampleIds = readRecord().getSampleIdsList();
        return isMostMissing(listMissingIds(sampleIds), sampleIds);
    }

    long readRenumberingEpochMillis() {
        return readRecord().getRenumberingEpochMillis();
    }

    /** Starts a new sample. With {@code areSameUsers}, the present entries continue the ones that they replace. */
    void acceptNewIds(boolean areSameUsers) {
        long nowMillis = System.currentTimeMillis();
        updateRecord(builder -> builder.clearSampleIds().setRenumberingEpochMillis(areSameUsers ? nowMillis : 0));
        isFull = false;
    }

    private List<String> listMissingIds(List<String> ids) {
        return ids.stream().filter(entryExists.negate()).toList();
    }

    private static boolean isMostMissing(List<String> missingIds, List<String> sampleIds) {
        return missingIds.size() >= MIN_MISSING_COUNT && 2 * missingIds.size() > sampleIds.size();
    }

    private LdapIdRecord readRecord() {
        return updateRecord(_ -> {});
    }

    private LdapIdRecord updateRecord(Consumer<LdapIdRecord.Builder> change) {
        return decodeRecord(registry.updateNote("ldap-ids", value -> {
            LdapIdRecord.Builder builder = decodeRecord(value).toBuilder();
            change.accept(builder);
            return builder.build().toByteString();
        }));
    }

    private static LdapIdRecord decodeRecord(ByteString value) {
        return Codec.decodeTrusted(LdapIdRecord::parseFrom, value.toByteArray());
    }
}

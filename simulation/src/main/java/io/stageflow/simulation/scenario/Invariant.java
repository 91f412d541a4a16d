package io.stageflow.simulation.scenario;

import io.stageflow.simulation.Simulation;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The properties that a scenario checks. The numbers are those of {@code docs/guarantees.md}. */
enum Invariant {
    I1_MEMORY_WITHIN_BUDGET,
    I2_TWO_DURABLE_COPIES_AT_ACKNOWLEDGMENT,
    I2_ACKNOWLEDGMENTS_IN_SESSION_ORDER,
    I3_ABORTED_REQUEST_NOT_APPLIED,
    I3_EVERY_COMMIT_ENDS,
    I4_REFERENCED_BODY_HAD_TWO_DURABLE_COPIES,
    I5_REFERENCED_BODY_READABLE,
    I5_RELEASED_BODY_RECLAIMED,
    I5_EVERY_COPY_RECLAIMED,
    I5_BODY_STAYS_UNTIL_PROCESSED,
    I6_APPLIED_AT_MOST_ONCE,
    I7_APPLIED_IN_SESSION_ORDER,
    I8_LINEARIZABLE_READS,
    I8_LOSS_GENERATION_UNCHANGED,
    I9_NO_DELIVERY_PAST_A_GAP,
    I10_ACKNOWLEDGED_REQUEST_APPLIED,
    I10_SUPERSEDED_STREAMS_CLOSE,
    I11_REPLICAS_AGREE,
    I11_REPAIRED_MEMBER_HAS_ITS_RECORDS,
    I11_EVERY_MEMBER_CATCHES_UP,
    I12_ANSWER_COMPLETE_FOR_COVERAGE,
    I12_EVERY_OUTPUT_COVERED,
    I13_ONE_PROCESS_PER_NODE,
    I14_ONE_VERSION_PER_POSITION,
    I14_STATE_CHECKSUMS_AGREE,
    I14_NEW_VERSION_TAKES_EFFECT,
    STAGE_OUTPUT_CORRECT,
    EVERY_SPLIT_ENDS,
    EVICTED_RECORD_IS_ARCHIVED,
    ARCHIVED_BODY_LEAVES_NODES,
    REFERENCED_BODY_ARCHIVED,
    RELEASED_BODY_ERASED_FROM_ARCHIVE,
    ARCHIVE_MATCHES_CATALOG,
    EVERY_NODE_ACCEPTS_AFTER_FAULTS;

    void check(Simulation simulation, boolean holds, Supplier<String> detail) {
        if (!holds) {
            simulation.reportFailure(name() + " is violated: " + detail.get(), null);
        }
    }

    /** Whether {@code failure} of a run names an invariant, as opposed to a halt or a defect of the simulation. */
    static boolean isViolation(Throwable failure) {
        return Stream.of(values())
                .anyMatch(invariant -> String.valueOf(failure.getMessage()).contains(invariant.name()));
    }
}

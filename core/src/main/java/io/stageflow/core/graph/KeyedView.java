package io.stageflow.core.graph;

/** The entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedView extends KeyValueReader {
    String getKey();

    /**
     * Returns a number below 2^30 that is 0 at first, and increases each time the key's partition may have lost applied
     * operations. Items are then applied again, possibly in another order, so identifiers that the stage assigned may
     * change.
     */
    default long getLossGeneration() {
        return 0;
    }
}

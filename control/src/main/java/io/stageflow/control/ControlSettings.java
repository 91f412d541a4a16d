package io.stageflow.control;

/**
 * The constants of the control layer. Each comment gives the effect, and the journal entry that has the measurement.
 */
public final class ControlSettings {
    // Load and admission.

    // Peer selection.

    // Retries.

    // Linger and batches.

    private ControlSettings() {}
}

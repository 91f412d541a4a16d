package io.stageflow.simulation.scenario;

/** The variant of the {@link ListGraph} that a scenario runs. */
final class ApplicationSettings {
    /** The version of the processes that start from now on. */
    int installedVersion = 1;

    /** Whether version 1 throws for some items. */
    boolean hasThrowingItems;

    boolean needsReleasedBodies;
}

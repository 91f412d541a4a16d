package io.stageflow.core.scheduler;

/** The order in which shared workers take tasks, highest first. Every priority keeps a minimum share. */
public enum Priority {
    /** Reads that a client waits for. */
    INTERACTIVE,
    /** Stateless stages and takeover: work that has been accepted. */
    ACCEPTED,
    CATCH_UP,
    /** Deferred work that can wait no longer. */
    DUE,
    DEFERRED,
    REPAIR
}

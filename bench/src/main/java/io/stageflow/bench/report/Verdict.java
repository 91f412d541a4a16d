package io.stageflow.bench.report;

/** How a run ended. */
public enum Verdict {
    PASSED(0),
    /** A promise is broken. */
    FAILED(1),
    /** The run shows neither that the promises hold nor that one is broken. Exit code 2 is a usage error. */
    INVALID(3);

    public final int exitCode;

    Verdict(int exitCode) {
        this.exitCode = exitCode;
    }
}

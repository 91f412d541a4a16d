package io.stageflow.core.stage;

/** The outcome of one attempt to run a stateless stage on one item. */
public sealed interface StageResult<O> {
    /** The stage returned {@code output}. */
    record Completed<O>(O output) implements StageResult<O> {}

    /** The stage threw an exception or hung, or the body no longer exists; the item is suspect. */
    record Failed<O>(String cause) implements StageResult<O> {}

    /** The stage's service crashed during this item, or stopped answering while this was its oldest one. */
    record Interrupted<O>() implements StageResult<O> {}

    /** The queue was full, or something that the stage needs did not answer; the item is not suspect. */
    record Unavailable<O>() implements StageResult<O> {}
}

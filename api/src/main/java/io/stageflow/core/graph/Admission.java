package io.stageflow.core.graph;

/** The result of {@link SourceSession#admitRequest}. */
public sealed interface Admission<I> {
    /** The caller must end {@code upload} with a commit, a store or an abort. */
    record Admitted<I>(Upload<I> upload) implements Admission<I> {}

    /** Nothing was reserved; the client should retry later. */
    record Refused<I>(OverloadReason reason) implements Admission<I> {}
}

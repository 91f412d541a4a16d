package io.stageflow.core.graph;

/** One element of a partition's output sequence; see {@link KeyedState#emitOutput}. */
public record KeyedOutput(long sequence, String key, byte[] value, BodyReference body) {}

package io.stageflow.cluster.queue;

import io.stageflow.cluster.graph.proto.StoredRequest;

/** A request's input, and the form in which the message log stores it. */
public record GraphRequest(Object input, StoredRequest stored) {}

package io.stageflow.core.graph;

/** What the protocol front ends of an application use on one node. Thread-safe. */
public interface GraphRuntime<I> {
    Source<I> getSource();

    KeyedClient getKeyedClient();

    BodyReader getBodyReader();

    DeferredClient getDeferredClient(String stageName);
}

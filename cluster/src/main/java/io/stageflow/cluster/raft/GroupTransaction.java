package io.stageflow.cluster.raft;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.ArrayList;
import java.util.List;

/** The writes of one entry, and its effects outside the group's state. Both are discarded unless they are stored. */
public final class GroupTransaction extends OverlayTransaction {
    private final List<Runnable> effects = new ArrayList<>();

    public GroupTransaction(KeyValueReader base) {
        super(base);
    }

    /** Runs {@code effect} on the event loop, in the task that stores the writes and after them. */
    public void addEffect(Runnable effect) {
        effects.add(effect);
    }

    public void mergeInto(GroupTransaction target) {
        copyWritesTo(target);
        target.effects.addAll(effects);
    }

    public void runEffects() {
        effects.forEach(Runnable::run);
    }
}

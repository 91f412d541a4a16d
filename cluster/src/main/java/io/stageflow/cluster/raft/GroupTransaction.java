package io.stageflow.cluster.raft;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes of one entry, and its effects outside the group's state. Both are discarded unless they are stored. */
public final class GroupTransaction extends OverlayTransaction {
    private final List<Runnable> effects = new ArrayList<>();

    private Supplier<@Nullable ByteString> effectEncoder = () -> null;

    public GroupTransaction(KeyValueReader base) {
        super(base);
    }

    /** Runs {@code effect} on the event loop, in the task that stores the writes and after them. */
    public void addEffect(Runnable effect) {
        effects.add(effect);
    }

    /**
     * Lets followers store this operation's writes instead of executing it. {@code effectEncoder} runs after the
     * operation, and returns the argument of {@link GroupStateMachine#adoptEffects}, or null to withdraw that.
     */
    public void allowCopies(Supplier<@Nullable ByteString> effectEncoder) {
        this.effectEncoder = effectEncoder;
    }

    /** Returns null if every member must execute the operation. */
    public @Nullable ByteString encodeEffects() {
        return effectEncoder.get();
    }

    public void mergeInto(GroupTransaction target) {
        copyWritesTo(target);
        target.effects.addAll(effects);
    }

    public void runEffects() {
        effects.forEach(Runnable::run);
    }
}

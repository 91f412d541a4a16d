package io.stageflow.mail.registry;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.proto.RegisterUpdate;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** Serves the registry's keys, and passes all other keys to {@code mailboxStage}. */
public record RegistryStage<I>(KeyedStage<I> mailboxStage) implements KeyedStage<I> {
    static final String KEY_PREFIX = "Registry:";
    /** A read-only register with the loss generation of the key's partition. Earlier releases return it empty. */
    static final int LOSS_GENERATION_INDEX = -1;

    @Override
    public int getVersion() {
        return mailboxStage.getVersion();
    }

    @Override
    public int getOldestVersion() {
        return mailboxStage.getOldestVersion();
    }

    @Override
    public String describeParameters() {
        return mailboxStage.describeParameters();
    }

    @Override
    public boolean isThreadSafe() {
        return mailboxStage.isThreadSafe();
    }

    @Override
    public void applyItem(KeyedState state, I item, BodyReference body) {
        mailboxStage.applyItem(state, item, body);
    }

    /** The result of a {@link RegisterUpdate} is the register's value afterwards. */
    @Override
    public byte[] applyCommand(KeyedState state, byte[] command) {
        if (!state.getKey().startsWith(KEY_PREFIX)) {
            return mailboxStage.applyCommand(state, command);
        }
        RegisterUpdate update = Codec.decodeTrusted(RegisterUpdate::parseFrom, command);
        byte[] entryKey = encodeIndex(update.getIndex());
        if (Arrays.equals(runQuery(state, entryKey), update.getExpectedValue().toByteArray())) {
            if (update.getNewValue().isEmpty()
                    && MailboxVersions.hasVersion4(state)
                    && state.getKey().startsWith(KEY_PREFIX + AccountRegistry.NOTE_PREFIX)) {
                state.delete(entryKey);
            } else {
                state.put(entryKey, update.getNewValue().toByteArray());
            }
        }
        return runQuery(state, entryKey);
    }

    /** The command that accompanies a register's query gives it its first value. */
    @Override
    public boolean needsCommand(KeyedView state, byte[] query) {
        return state.getKey().startsWith(KEY_PREFIX)
                ? runQuery(state, query).length == 0
                : mailboxStage.needsCommand(state, query);
    }

    /** The query for a register is its encoded index. */
    @Override
    public byte[] runQuery(KeyedView state, byte[] query) {
        if (state.getKey().startsWith(KEY_PREFIX) && Arrays.equals(query, encodeIndex(LOSS_GENERATION_INDEX))) {
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(state.getLossGeneration())
                    .array();
        }
        return state.getKey().startsWith(KEY_PREFIX)
                ? Objects.requireNonNullElse(state.get(query), new byte[0])
                : mailboxStage.runQuery(state, query);
    }

    static byte[] encodeIndex(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }
}

package io.stageflow.mail.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.mime.DecodedMessage;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** A compiled script. Immutable and thread-safe. */
public final class Script {
    public static final int MAX_SIZE_BYTES = 128 * 1024;
    public static final int MAX_REDIRECT_COUNT = 4;

    /** A step is the comparison of two characters, or as much other work. It takes 1 to 10 ns. */
    public static final long MAX_STEP_COUNT = 50_000_000;

    /** {@code reversePath} is empty for a bounce. {@code time} is the value of {@code currentdate}. */
    public record Input(
            DecodedMessage message, String reversePath, String recipient, Instant time, Predicate<String> hasFolder) {}

    private final Consumer<Execution> commands;

    private Script(Consumer<Execution> commands) {
        this.commands = commands;
    }

    /** Throws {@link SieveException}. Unless {@code canSend}, redirect and vacation are errors. */
    public static Script compileScript(ByteBuffer content, boolean canSend) {
        if (content.remaining() > MAX_SIZE_BYTES) {
            throw new SieveException("the script exceeds " + MAX_SIZE_BYTES + " bytes");
        }
        String text;
        try {
            text = UTF_8.newDecoder().decode(content).toString();
        } catch (CharacterCodingException _) {
            throw new SieveException("the script is not encoded in UTF-8");
        }
        return new Script(new CommandCompiler(new Extensions(canSend)).compileScript(ScriptParser.parseScript(text)));
    }

    /** Throws {@link SieveException}, or what a read of the message throws. Reports the steps in any case. */
    public Actions computeActions(Input input, long stepLimit, LongConsumer stepCountConsumer) {
        Execution execution = new Execution(input, stepLimit);
        try {
            commands.accept(execution);
            return execution.finishActions();
        } finally {
            stepCountConsumer.accept(Math.min(stepLimit, execution.stepCount));
        }
    }
}

package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeFingerprintTest {
    /** Partitions store fingerprints, so a change of the algorithm would refuse every deployed application. */
    private static final int STORED_FINGERPRINT = 916_703_137;

    private static final String SOURCE = """
            import io.stageflow.core.graph.*;
            import java.util.function.*;
            public class Ledger {
                static final Long LIMIT = 1000L;
                record Account(long balance) {}
                interface Rule { long adjust(long amount); }
                static class Rounding implements Rule { public long adjust(long amount) { return amount / 10; } }
                Supplier<String> createGreeting() { return () -> "hello"; }
                static long computeFee(long amount) {
                    LongUnaryOperator fee = value -> value > LIMIT ? 7 : 0;
                    return fee.applyAsLong(amount);
                }
                public static class Stage implements KeyedStage<byte[]> {
                    final Rule rule = new Rounding();
                    public void applyItem(KeyedState state, byte[] item, BodyReference body) {
                        state.put(item, ("fee " + rule.adjust(computeFee(item.length)) + Account.class).getBytes());
                    }
                    public byte[] runQuery(KeyedView state, byte[] query) { return query; }
                }
            }
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ? 7          | ? 8
            > LIMIT      | >= LIMIT
            1000L        | 2000L
            / 10         | / 100
            "fee "       | "charge "
            long balance | long total
            """)
    void changesWithTheCodeThatTheStageReaches(String oldText, String newText) throws Exception {
        assertThat(computeFingerprint(oldText, newText)).isNotEqualTo(STORED_FINGERPRINT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            return () -> "hello" | Runnable other = () -> {}; return () -> "welcome"
            amount               | cents
            """)
    void ignoresOtherCodeAndDebugInformation(String oldText, String newText) throws Exception {
        assertThat(computeFingerprint(oldText, newText)).isEqualTo(STORED_FINGERPRINT);
    }

    @SuppressWarnings("unchecked") // SOURCE declares this type.
    private int computeFingerprint(String oldText, String newText) throws Exception {
        assertThat(SOURCE).contains(oldText);
        Path file = Files.writeString(directory.resolve("Ledger.java"), SOURCE.replace(oldText, newText));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-g", file.toString()))
                .isZero();
        try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
            var stage = (KeyedStage<byte[]>)
                    loader.loadClass("Ledger$Stage").getConstructor().newInstance();
            return CodeFingerprint.computeFingerprint(
                    new Graph.KeyedVertex<>("ledger", stage, Codec.of(bytes -> bytes, bytes -> bytes), "ledger"));
        }
    }
}

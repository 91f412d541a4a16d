package io.stageflow.mail.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PolledCallsTest {
    private final PolledCalls<String> calls = new PolledCalls<>(Duration.ofMillis(1));

    @Test
    void returnsTheOutcomeOfEachCallOnce() throws Exception {
        CompletableFuture<String> result = new CompletableFuture<>();
        assertThat(calls.pollCall("a", result::join)).isEmpty();
        assertThat(calls.pollCall("a", () -> "repeated")).isEmpty();
        assertThat(awaitResult("b", () -> "other")).isEqualTo("other");
        result.complete("first");
        assertThat(awaitResult("a", () -> "repeated")).isEqualTo("first");
        assertThatThrownBy(() -> awaitResult("a", () -> {
                    throw new IOException("second");
                }))
                .isInstanceOf(IOException.class);
        assertThat(awaitResult("a", () -> "third")).isEqualTo("third");
    }

    private String awaitResult(String key, Callable<String> call) throws Exception {
        Optional<String> result;
        do {
            result = calls.pollCall(key, call);
        } while (result.isEmpty());
        return result.get();
    }
}

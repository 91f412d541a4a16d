package io.stageflow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.OutcomeUnknownException;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.testing.InMemoryRuntime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each response belongs to its own request, and different requests are not taken for one. */
class RequestIdentityTest {
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.1 (\\d+)");

    private final List<String> appliedItems = new ArrayList<>();
    private final InMemoryRuntime<String> runtime =
            new InMemoryRuntime<>(Graph.fromSource("source", Codec.TEXT).addKeyedStage("list", new KeyedStage<>() {
                @Override
                public void applyItem(KeyedState state, String item, BodyReference body) {
                    appliedItems.add(item);
                }
            }));
    private EmbeddedChannel channel = openChannel(null);

    @Test
    void idempotencyKeyOnAnotherRouteIsConflict() {
        assertThat(postWithKey("/deposits", "", "50")).containsExactly(202);
        assertThat(postWithKey("/withdrawals", "", "50")).containsExactly(422);
        assertThat(postWithKey("/deposits", "", "50")).containsExactly(202);
        assertThat(appliedItems).containsExactly("50");
    }

    @Test
    void onlyHeadersThatTheRouteReadsAreContent() {
        assertThat(postWithKey("/priced", "Currency: EUR\r\nTrace: 1\r\n", "50"))
                .containsExactly(202);
        assertThat(postWithKey("/priced", "currency: EUR\r\nTrace: 2\r\n", "50"))
                .containsExactly(202);
        assertThat(postWithKey("/priced", "Currency: USD\r\nTrace: 1\r\n", "50"))
                .containsExactly(422);
        assertThat(postWithKey("/priced", "", "50")).containsExactly(422);
        assertThat(appliedItems).containsExactly("EUR");
    }

    @Test
    void repetitionIsNoConflictIfTheRouteAddsRandomValues() {
        assertThat(postWithKey("/stamped", "", "50")).containsExactly(202);
        assertThat(postWithKey("/stamped", "", "50")).containsExactly(202);
        assertThat(appliedItems).hasSize(1);
    }

    @Test
    void boundariesOfParametersAreContent() {
        assertThat(postWithKey("/deposits?tag=a&tag=b", "", "50")).containsExactly(202);
        assertThat(postWithKey("/deposits?tag=a%2C%20b", "", "50")).containsExactly(422);
    }

    @Test
    void parameterThatIsNotUtf8IsRejected() {
        assertThat(postWithKey("/deposits?account=m%FCller", "", "50")).containsExactly(400);
        assertThat(postWithKey("/deposits?account=m%C3%BCller", "", "50")).containsExactly(202);
    }

    @ParameterizedTest
    @CsvSource({"100-continue, 70000, 413", "100-continue, 2, 100", "other, 2, 417"})
    void responseToExpectFollowsEarlierResponses(String expectation, int contentLength, int statusCode) {
        runtime.getSource().holdCommits();
        assertThat(exchangeText(formatHead("/deposits", "", 2) + "50"
                        + formatHead("/deposits", "Expect: " + expectation + "\r\n", contentLength)))
                .isEmpty();
        runtime.getSource().releaseCommits();
        assertThat(exchangeText("")).containsExactly(202, statusCode);
        assertThat(channel.isOpen()).isEqualTo(statusCode == 100);
        if (statusCode == 100) {
            assertThat(exchangeText("60")).containsExactly(202);
            assertThat(appliedItems).containsExactly("50", "60");
        }
    }

    @Test
    void requestWithRefusedExpectationIsNotApplied() {
        runtime.getSource().holdCommits();
        exchangeText(formatHead("/deposits", "", 2) + "50" + formatHead("/deposits", "Expect: other\r\n", 2) + "60");
        runtime.getSource().releaseCommits();
        assertThat(appliedItems).containsExactly("50");
    }

    @Test
    void requestThatReachedNoDiskIsRefused() {
        runtime.getSource().holdCommits();
        assertThat(postWithKey("/deposits", "", "50")).isEmpty();
        runtime.getSource().failCommits(new RequestNotStoredException("no stream is open"));
        assertThat(exchangeText("")).containsExactly(429);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void requestWithUnknownOutcomeIsNotConfirmed() {
        runtime.getSource().holdCommits();
        assertThat(postWithKey("/deposits", "", "50")).isEmpty();
        runtime.getSource().failCommits(new OutcomeUnknownException("the partition has not answered"));

        assertThat(exchangeText("")).containsExactly(503);
        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void tokenIsCheckedBeforeContinue() {
        channel = openChannel(() -> "secret");
        assertThat(exchangeText(formatHead("/deposits", "Expect: 100-continue\r\n", 2)))
                .containsExactly(401);
    }

    private EmbeddedChannel openChannel(@Nullable Supplier<String> token) {
        EmbeddedChannel opened = new EmbeddedChannel();
        new HttpFrontEnd<>(runtime.getSource())
                .addSourceRoute("/deposits", request -> Codec.TEXT.decode(request.body()), _ -> "key")
                .addSourceRoute("/withdrawals", request -> "-" + Codec.TEXT.decode(request.body()), _ -> "key")
                .addSourceRoute(
                        "/priced", request -> request.findHeader("Currency").orElse(""), _ -> "key")
                .addSourceRoute("/stamped", _ -> UUID.randomUUID().toString(), _ -> "key")
                .addHandlers(
                        opened,
                        new HttpListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, token));
        return opened;
    }

    private List<Integer> postWithKey(String target, String headers, String body) {
        return exchangeText(formatHead(target, "Idempotency-Key: 17\r\n" + headers, body.length()) + body);
    }

    private static String formatHead(String target, String headers, int contentLength) {
        return "POST " + target + " HTTP/1.1\r\n" + headers + "Content-Length: " + contentLength + "\r\n\r\n";
    }

    /** Returns the status codes of the responses. */
    private List<Integer> exchangeText(String requests) {
        channel.writeInbound(Unpooled.copiedBuffer(requests, UTF_8));
        channel.runPendingTasks();
        StringBuilder responses = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            responses.append(bytes.toString(UTF_8));
            bytes.release();
        }
        return STATUS_LINE
                .matcher(responses)
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }
}

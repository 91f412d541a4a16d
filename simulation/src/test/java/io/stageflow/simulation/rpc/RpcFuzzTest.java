package io.stageflow.simulation.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.cluster.rpc.proto.RpcHeader;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

public class RpcFuzzTest {
    private static final RpcMethod<RpcHeader, RpcHeader> ECHO =
            new RpcMethod<>(1, "echo", RpcHeader.parser(), RpcHeader.parser());
    private static final RpcHeader MESSAGE =
            RpcHeader.newBuilder().setError("text").build();

    @Test
    void answersCallsAfterRequestsThatReuseAPendingRequestId() {
        fuzzerTestOneInput(Base64.getDecoder().decode("CAEREUH9EYzLQwkp//////AfwHw="));
        fuzzerTestOneInput(Base64.getDecoder().decode("CAUREUH9EYzLQwkp//////AfwHw="));
    }

    @Test
    void answersCallsAfterMutatedFrames() {
        SplittableRandom random = new SplittableRandom(7);
        for (int round = 0; round < 200; round++) {
            byte[] input = RpcHeader.newBuilder()
                    .setMethodId(ECHO.id())
                    .setRequestId(5)
                    .setMessage(MESSAGE.toByteString())
                    .build()
                    .toByteArray();
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            fuzzerTestOneInput(input);
        }
    }

    /** The Jazzer target. A frame with the header {@code input} neither halts a node nor affects later calls. */
    public static void fuzzerTestOneInput(byte[] input) {
        SimulatedCluster<Rpc> cluster = new SimulatedCluster<>(0, 2, Rpc::new);
        cluster.startNodes();
        cluster.getNode(1).registerHandler(ECHO, (_, request) -> CompletableFuture.completedFuture(request));
        CompletableFuture<Packet<RpcHeader>> call =
                cluster.getNode(0).call(1, ECHO, Packet.of(MESSAGE), Duration.ofSeconds(10));
        cluster.getNode(0).onFrame(1, new Transport.Frame(input, List.of()));
        cluster.getNode(1).onFrame(0, new Transport.Frame(input, List.of()));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(1));
        // The frame may have been a valid response to this call, so any result is correct.
        assertThat(call).isDone();
        assertThat(cluster.getSimulation()
                        .awaitResult(cluster.getNode(0).call(1, ECHO, Packet.of(MESSAGE), Duration.ofSeconds(10)))
                        .message())
                .isEqualTo(MESSAGE);
    }
}

package io.stageflow.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratorGroupTest {
    @Test
    void everyMemberGetsTheSum() throws Exception {
        InetSocketAddress address;
        try (ServerSocket socket = new ServerSocket(0)) {
            address = new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Double>> sums = threads.invokeAll(IntStream.range(0, 3)
                    .<Callable<Double>>mapToObj(index -> () -> {
                        try (GeneratorGroup group = new GeneratorGroup(address, index, 3)) {
                            return group.reduceNumbers(Math.pow(10, index), Double::sum);
                        }
                    })
                    .toList());
            assertThat(sums).extracting(Future::resultNow).containsExactly(111.0, 111.0, 111.0);
        }
    }
}

package io.stageflow.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratorGroupTest {
    @Test
    void everyMemberGetsTheSumOfThoseThatStillRun() throws Exception {
        Set<InetSocketAddress> addresses = new HashSet<>();
        while (addresses.size() < 20) {
            try (ServerSocket socket = new ServerSocket(0)) {
                addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort()));
            }
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Double>> sums = threads.invokeAll(IntStream.range(0, addresses.size())
                    .<Callable<Double>>mapToObj(index -> () -> {
                        try (GeneratorGroup group = new GeneratorGroup(List.copyOf(addresses), index)) {
                            group.awaitMembers();
                            return index == 19 ? -1 : group.reduceNumbers(1 << index, Double::sum);
                        }
                    })
                    .toList());
            assertThat(sums.subList(0, 19)).extracting(Future::resultNow).containsOnly((1 << 19) - 1.0);
        }
    }
}

package io.stageflow.bench.cluster;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark processes of one run, one per machine. All run the same scenario, and each measurement is combined over
 * the group before it is used, so all take the same decisions. Every member must make the same sequence of calls.
 */
public final class GeneratorGroup implements AutoCloseable {
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);
    private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

    /** The members form a tree, so that none decodes more than this many measurements per step. */
    private static final int MAX_CHILD_COUNT = 17;

    private interface SocketAction {
        void run(Socket socket) throws IOException;
    }

    private final int size;
    private final @Nullable Socket parent;
    private final List<Socket> children = new ArrayList<>();

    /** Creates a group of this process alone. */
    public GeneratorGroup() {
        size = 1;
        parent = null;
    }

    /** Returns when this member is connected. It listens on the port of the address at {@code index}. */
    public GeneratorGroup(List<InetSocketAddress> addresses, int index) throws IOException, InterruptedException {
        size = addresses.size();
        try (ServerSocket listener = new ServerSocket(addresses.get(index).getPort())) {
            listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
            parent = index == 0 ? null : connectSocket(addresses.get((index - 1) / MAX_CHILD_COUNT));
            while (children.size() < Math.min(MAX_CHILD_COUNT, size - 1 - index * MAX_CHILD_COUNT)) {
                children.add(listener.accept());
            }
        }
        for (Socket socket : listSockets()) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_SECONDS);
        }
    }

    public int getSize() {
        return size;
    }

    /**
     * Waits for the value of every member, and returns the same result to all. {@code combiner} must be associative.
     */
    public <T> T combineValues(T value, Class<T> type, Function<List<T>, T> combiner) throws IOException {
        List<T> values = new ArrayList<>(List.of(value));
        visitChildren(child -> values.add(receiveValue(child, type)));
        T result = children.isEmpty() ? value : combiner.apply(values);
        if (parent != null) {
            parent.getOutputStream().write(encodeFrame(result));
            result = receiveValue(parent, type);
        }
        if (!children.isEmpty()) {
            byte[] frame = encodeFrame(result);
            visitChildren(child -> child.getOutputStream().write(frame));
        }
        return result;
    }

    public double reduceNumbers(double value, BinaryOperator<Double> operator) throws IOException {
        return combineValues(
                value, Double.class, values -> values.stream().reduce(operator).orElseThrow());
    }

    public void awaitMembers() throws IOException {
        var _ = reduceNumbers(0, Double::sum);
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : listSockets()) {
            socket.close();
        }
    }

    private List<Socket> listSockets() {
        return Stream.concat(Stream.ofNullable(parent), children.stream()).toList();
    }

    /** Continues without a child that has stopped, so that a large run still gives its figures. */
    private void visitChildren(SocketAction action) throws IOException {
        for (Socket child : List.copyOf(children)) {
            try {
                action.run(child);
            } catch (IOException failure) {
                System.err.println(failure.getMessage());
                children.remove(child);
                child.close();
            }
        }
    }

    private static byte[] encodeFrame(Object value) {
        byte[] json = ClusterMonitor.JSON.writeValueAsBytes(value);
        return ByteBuffer.allocate(Integer.BYTES + json.length)
                .putInt(json.length)
                .put(json)
                .array();
    }

    private static <T> T receiveValue(Socket socket, Class<T> type) throws IOException {
        try {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            return ClusterMonitor.JSON.readValue(input.readNBytes(input.readInt()), type);
        } catch (IOException failure) {
            throw new IOException("The generator at address=" + socket.getInetAddress() + " has stopped", failure);
        }
    }

    private static Socket connectSocket(InetSocketAddress address) throws IOException, InterruptedException {
        for (long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos(); ; Thread.sleep(1_000)) {
            try {
                return new Socket(address.getHostString(), address.getPort());
            } catch (ConnectException notListening) {
                if (System.nanoTime() > deadlineNanos) {
                    throw notListening;
                }
            }
        }
    }
}

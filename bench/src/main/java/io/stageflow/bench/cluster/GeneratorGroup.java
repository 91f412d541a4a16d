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
import jdk.net.ExtendedSocketOptions;

/**
 * The benchmark processes of one run, one per machine. All run the same scenario, and each measurement is combined over
 * the group before it is used, so all take the same decisions. Every member must make the same sequence of calls.
 */
public final class GeneratorGroup implements AutoCloseable {
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);
    private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

    private final int index;
    private final int size;
    /** Member 0 has a socket to each other member, and those have one to member 0. */
    private final List<Socket> sockets = new ArrayList<>();

    /** Creates a group of this process alone. */
    public GeneratorGroup() {
        index = 0;
        size = 1;
    }

    /** Returns when this member is connected. Member 0 listens on the port of {@code coordinatorAddress}. */
    public GeneratorGroup(InetSocketAddress coordinatorAddress, int index, int size)
            throws IOException, InterruptedException {
        this.index = index;
        this.size = size;
        if (index > 0) {
            sockets.add(connectSocket(coordinatorAddress));
        } else {
            try (ServerSocket listener = new ServerSocket(coordinatorAddress.getPort(), size)) {
                listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
                while (sockets.size() < size - 1) {
                    sockets.add(listener.accept());
                }
            }
        }
        for (Socket socket : sockets) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_SECONDS);
        }
    }

    public int getSize() {
        return size;
    }

    /** Waits for the value of every member, and returns the same result of {@code combiner} to all. */
    public <T> T combineValues(T value, Class<T> type, Function<List<T>, T> combiner) throws IOException {
        if (index > 0) {
            sendValue(value);
            return receiveValue(sockets.getFirst(), type);
        }
        if (size == 1) {
            return value;
        }
        List<T> values = new ArrayList<>(List.of(value));
        for (Socket socket : sockets) {
            values.add(receiveValue(socket, type));
        }
        T result = combiner.apply(values);
        sendValue(result);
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
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void sendValue(Object value) throws IOException {
        byte[] json = ClusterMonitor.JSON.writeValueAsBytes(value);
        byte[] frame = ByteBuffer.allocate(Integer.BYTES + json.length)
                .putInt(json.length)
                .put(json)
                .array();
        for (Socket socket : sockets) {
            socket.getOutputStream().write(frame);
        }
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

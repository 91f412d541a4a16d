package example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import example.Ledger.Transfer;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.CharBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** One pipelined connection. It repeats each transfer that may be stored until it has the receipt. */
final class TransferClient {
    private static final int MAX_PIPELINE_DEPTH = 250;
    private static final int TIMEOUT_MILLIS = 30_000;

    private final List<InetSocketAddress> addresses;
    private final ExpectedBalances expected;
    private final LongAdder sentCount;
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Transfer> unanswered = new LinkedHashMap<>();

    TransferClient(List<InetSocketAddress> addresses, ExpectedBalances expected, LongAdder sentCount) {
        this.addresses = addresses;
        this.expected = expected;
        this.sentCount = sentCount;
    }

    /** Offers new transfers for {@code duration}, and returns when each has a receipt or a refusal. */
    Void sendTransfers(double ratePerSecond, Duration duration) throws InterruptedException {
        long startNanos = System.nanoTime();
        long offeredCount = 0;
        BooleanSupplier isOffering = () -> System.nanoTime() - startNanos < duration.toNanos();
        while (isOffering.getAsBoolean() || !unanswered.isEmpty()) {
            try (Socket socket = new Socket()) {
                socket.connect(addresses.get(random.nextInt(addresses.size())), TIMEOUT_MILLIS);
                socket.setSoTimeout(TIMEOUT_MILLIS);
                BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                // Connections are short, so that a restarted node gets its share again.
                for (int round = 0; round < 20 && (isOffering.getAsBoolean() || !unanswered.isEmpty()); round++) {
                    Thread.sleep(random.nextInt(100));
                    long dueCount = (long) (ratePerSecond * (System.nanoTime() - startNanos) / 1e9) - offeredCount;
                    long newCount =
                            isOffering.getAsBoolean() ? Math.min(dueCount, MAX_PIPELINE_DEPTH - unanswered.size()) : 0;
                    offeredCount += newCount;
                    exchangeBatch(socket, input, newCount);
                }
            } catch (IOException _) {
                Thread.sleep(100);
            }
        }
        return null;
    }

    private void exchangeBatch(Socket socket, BufferedReader input, long newCount) throws IOException {
        Set<String> repeatedKeys = Set.copyOf(unanswered.keySet());
        random.longs(newCount).forEach(id -> unanswered.put("id" + id, ExpectedBalances.drawTransfer(random)));
        StringBuilder requests = new StringBuilder();
        unanswered.forEach((idempotencyKey, transfer) -> {
            String json = new String(Ledger.TRANSFER.encode(transfer), UTF_8);
            requests.append("POST /transfers HTTP/1.1\r\nHost: ledger\r\nIdempotency-Key: " + idempotencyKey
                    + "\r\nContent-Length: " + json.length() + "\r\n\r\n" + json);
        });
        socket.getOutputStream().write(requests.toString().getBytes(UTF_8));
        sentCount.add(unanswered.size());
        for (String idempotencyKey : List.copyOf(unanswered.keySet())) {
            String statusLine = readLine(input);
            byte[] body = readBody(input);
            assertThat(statusLine.substring(9, 12)).isIn("200", "202", "429", "503");
            if (statusLine.contains("503")) {
                assertThat(body).asString(UTF_8).contains("the idempotency key was not checked");
            } else if (statusLine.contains("200")) {
                expected.addReceipt(unanswered.remove(idempotencyKey), body);
            } else if (statusLine.contains("429") && !repeatedKeys.contains(idempotencyKey)) {
                unanswered.remove(idempotencyKey);
            }
        }
    }

    private static byte[] readBody(BufferedReader input) throws IOException {
        CharBuffer body = CharBuffer.allocate(0);
        for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
            if (line.matches("content-length: \\d+")) {
                body = CharBuffer.allocate(Integer.parseInt(line.substring("content-length: ".length())));
            }
        }
        while (body.hasRemaining()) {
            if (input.read(body) < 0) {
                throw new EOFException();
            }
        }
        return body.flip().toString().getBytes(UTF_8);
    }

    private static String readLine(BufferedReader input) throws IOException {
        return Optional.ofNullable(input.readLine()).orElseThrow(EOFException::new);
    }
}

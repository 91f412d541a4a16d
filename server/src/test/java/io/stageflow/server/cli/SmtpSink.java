package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;

/** An SMTP server that accepts every message. */
final class SmtpSink implements AutoCloseable {
    /** Each has its MAIL and RCPT commands, and then its lines. */
    final BlockingQueue<String> transactions = new LinkedBlockingQueue<>();

    private final ServerSocket listener;

    SmtpSink(int port) throws IOException {
        listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket socket = listener.accept();
                    Thread.startVirtualThread(() -> serveClient(socket));
                }
            } catch (IOException _) {
                // The test has closed the listener.
            }
        });
    }

    private void serveClient(Socket socket) {
        try (socket) {
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            PrintStream output = new PrintStream(socket.getOutputStream(), true, UTF_8);
            output.print("220 sink\r\n");
            String envelope = "";
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                envelope = line.startsWith("MAIL") ? line + "\n" : envelope + line + "\n";
                if (line.equals("DATA")) {
                    output.print("354 Continue\r\n");
                    transactions.add(envelope
                            + input.lines().takeWhile(text -> !text.equals(".")).collect(Collectors.joining("\n")));
                }
                output.print("250 OK\r\n");
            }
        } catch (IOException _) {
            // The client has left.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}

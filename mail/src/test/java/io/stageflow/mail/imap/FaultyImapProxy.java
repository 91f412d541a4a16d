package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Relays one IMAP connection at a time, and lets a test change each response. */
final class FaultyImapProxy implements AutoCloseable {
    interface ResponseFilter {
        /** {@code response} includes its literals. A result without a final line break ends the connection. */
        String filterResponse(String command, String response) throws IOException;
    }

    private static final Pattern LITERAL = Pattern.compile("\\{([0-9]+)}\r\n$");

    final List<String> commands = new CopyOnWriteArrayList<>();
    volatile ResponseFilter filter = (_, response) -> response;
    private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

    FaultyImapProxy(int serverPort) throws IOException {
        Thread.ofPlatform().daemon().name("imap-proxy").start(() -> {
            while (!listener.isClosed()) {
                try (Socket client = listener.accept();
                        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
                    client.setTcpNoDelay(true);
                    relayConnection(client, server);
                } catch (IOException _) {
                    // One side has closed the connection.
                }
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private void relayConnection(Socket client, Socket server) throws IOException {
        InputStream requests = new BufferedInputStream(client.getInputStream());
        InputStream responses = new BufferedInputStream(server.getInputStream());
        for (String command = ""; ; ) {
            String response = readUnit(responses);
            String filtered = filter.filterResponse(command, response);
            client.getOutputStream().write(filtered.getBytes(ISO_8859_1));
            if (!filtered.isEmpty() && !filtered.endsWith("\n")) {
                return;
            }
            if (command.isEmpty() || !response.startsWith("* ")) {
                String request = readUnit(requests);
                server.getOutputStream().write(request.getBytes(ISO_8859_1));
                if (!response.startsWith("+")) {
                    command = request.substring(request.indexOf(' ') + 1).strip();
                    commands.add(command);
                }
            }
        }
    }

    private static String readUnit(InputStream stream) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int value = 0; value != '\n'; line.append((char) value)) {
            value = stream.read();
            if (value < 0) {
                throw new IOException("the connection is closed");
            }
        }
        Matcher literal = LITERAL.matcher(line);
        return literal.find()
                ? line
                        + new String(stream.readNBytes(Integer.parseInt(literal.group(1))), ISO_8859_1)
                        + readUnit(stream)
                : line.toString();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}

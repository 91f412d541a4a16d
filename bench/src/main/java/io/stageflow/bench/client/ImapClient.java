package io.stageflow.bench.client;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads any number of mailboxes over one IMAP connection. After an exception the connection is not reusable. */
public final class ImapClient implements Closeable {
    private static final List<String> FOLDERS = List.of("INBOX", "Junk");
    private static final Pattern STATUS = Pattern.compile("\\* STATUS \"?(\\w+)\"? \\(MESSAGES [1-9]");
    private static final Pattern LITERAL = Pattern.compile("\\{(\\d+)}$");
    private static final Pattern UID = Pattern.compile("UID (\\d+)");

    private final LineSocket socket = new LineSocket();
    private boolean isAuthenticated;

    public void connect(InetSocketAddress target) throws IOException {
        socket.connect(target);
        String greeting = socket.readLine();
        if (!greeting.startsWith("* OK")) {
            throw new IOException("Unexpected greeting=" + greeting);
        }
        if (!target.getAddress().isLoopbackAddress()) {
            runCommands(List.of("STARTTLS"), (_, _) -> {});
            socket.startTls();
        }
    }

    public void logIn(String address, String password) throws IOException {
        String login = "LOGIN \"" + address + "\" \"" + password + "\"";
        runCommands(isAuthenticated ? List.of("UNAUTHENTICATE", login) : List.of(login), (_, _) -> {});
        isAuthenticated = true;
    }

    /** Returns those of INBOX and Junk that hold a message. */
    public List<String> listNonEmptyFolders() throws IOException {
        return runCommands(
                        FOLDERS.stream()
                                .map(folder -> "STATUS " + folder + " (MESSAGES)")
                                .toList(),
                        (_, _) -> {})
                .stream()
                .map(STATUS::matcher)
                .filter(Matcher::lookingAt)
                .map(status -> status.group(1))
                .toList();
    }

    /**
     * Opens {@code folder} and passes each message's UID and {@code section}, or all of it for "", to {@code consumer}.
     */
    public void fetchMessages(String folder, String section, BiConsumer<Long, byte[]> consumer) throws IOException {
        runCommands(List.of("EXAMINE " + folder, "UID FETCH 1:* (UID BODY.PEEK[" + section + "])"), consumer);
    }

    /** Returns the matching UIDs of the open folder. */
    public List<Long> searchMessages(String criteria) throws IOException {
        return runCommands(List.of("UID SEARCH " + criteria), (_, _) -> {}).stream()
                .filter(line -> line.startsWith("* SEARCH"))
                .flatMap(line -> Stream.of(line.split(" ", -1)).skip(2))
                .map(Long::valueOf)
                .toList();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    /** Pipelines {@code commands} and returns the untagged responses that have no literal. */
    private List<String> runCommands(List<String> commands, BiConsumer<Long, byte[]> messageConsumer)
            throws IOException {
        socket.write(IntStream.range(0, commands.size())
                .mapToObj(index -> "t" + index + " " + commands.get(index) + "\r\n")
                .collect(Collectors.joining()));
        List<String> responses = new ArrayList<>();
        int completedCount = 0;
        while (completedCount < commands.size()) {
            String line = socket.readLine();
            Matcher literal = LITERAL.matcher(line);
            if (literal.find()) {
                byte[] message = socket.readBytes(Integer.parseInt(literal.group(1)));
                messageConsumer.accept(
                        Long.valueOf(UID.matcher(line + socket.readLine())
                                .results()
                                .findFirst()
                                .orElseThrow()
                                .group(1)),
                        message);
            } else if (line.startsWith("*")) {
                responses.add(line);
            } else if (!line.startsWith("t" + completedCount++ + " OK")) {
                throw new IOException("An IMAP command failed: " + line);
            }
        }
        return responses;
    }
}

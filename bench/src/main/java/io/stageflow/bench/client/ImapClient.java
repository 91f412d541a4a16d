package io.stageflow.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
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
    private static final Pattern EXISTS = Pattern.compile("\\* (\\d+) EXISTS");
    private static final Pattern UID = Pattern.compile("UID (\\d+)");

    private static final EventLoopGroup SHARED_LOOPS = ClientLoops.BLOCKING.createGroup(
            "imap", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));

    private final LineSocket socket;
    private boolean isAuthenticated;
    private String capabilityResponse = "";
    private LongConsumer completionListener = _ -> {};

    public ImapClient() {
        this(SHARED_LOOPS);
    }

    public ImapClient(EventLoopGroup loops) {
        socket = new LineSocket(loops);
    }

    /** {@code listener} receives the start of each command, as {@link System#nanoTime}, when the command ends. */
    public void setCompletionListener(LongConsumer listener) {
        completionListener = listener;
    }

    /** Uses TLS unless {@code target} is on loopback. */
    public void connect(InetSocketAddress target) throws IOException {
        connect(target, /* usesTls= */ !target.getAddress().isLoopbackAddress());
    }

    public void connect(InetSocketAddress target, boolean usesTls) throws IOException {
        socket.connect(target);
        String greeting = socket.readLine();
        if (!greeting.startsWith("* OK")) {
            throw new IOException("Unexpected greeting=" + greeting);
        }
        capabilityResponse = greeting;
        if (usesTls) {
            runCommands(List.of("STARTTLS"), (_, _) -> {});
            socket.startTls();
        }
    }

    public void logIn(String address, String password) throws IOException {
        String login = "LOGIN \"" + address + "\" \"" + password + "\"";
        runCommands(isAuthenticated ? List.of("UNAUTHENTICATE", login) : List.of(login), (_, _) -> {});
        isAuthenticated = true;
    }

    /** Whether the greeting, or the response to the login, has listed {@code name}. */
    public boolean hasCapability(String name) {
        return List.of(capabilityResponse.split("[ \\]]", -1)).contains(name);
    }

    /** Selects {@code folder} and returns its message count. */
    public int selectFolder(String folder) throws IOException {
        return Integer.parseInt(findGroup(EXISTS, String.join("\n", runCommand("SELECT " + folder))));
    }

    /** Returns the untagged responses without their literals. */
    public List<String> runCommand(String command) throws IOException {
        return runCommands(List.of(command), (_, _) -> {});
    }

    /** Returns the Message-ID headers of a range of sequence numbers in the selected folder. */
    public String fetchMessageIds(int firstNumber, int lastNumber) throws IOException {
        StringBuilder headers = new StringBuilder();
        runCommands(
                List.of("FETCH " + firstNumber + ":" + lastNumber + " BODY.PEEK[HEADER.FIELDS (Message-ID)]"),
                (_, header) -> headers.append(new String(header, UTF_8)));
        return headers.toString();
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
        runCommands(
                List.of("EXAMINE " + folder, "UID FETCH 1:* (UID BODY.PEEK[" + section + "])"),
                (response, message) -> consumer.accept(Long.valueOf(findGroup(UID, response)), message));
    }

    /** Returns a message of the open folder, or no bytes if it does not exist. */
    public byte[] fetchMessage(long uid) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        runCommands(List.of("UID FETCH " + uid + " BODY.PEEK[]"), (_, message) -> content.writeBytes(message));
        return content.toByteArray();
    }

    /** Only {@link #awaitNewMessage} and {@link #close} may follow. */
    public void startIdle() throws IOException {
        socket.write("t0 IDLE\r\n");
        String response = socket.readLine();
        if (!response.startsWith("+")) {
            throw new IOException("IDLE failed: " + response);
        }
    }

    public void awaitNewMessage() throws IOException {
        while (true) {
            try {
                if (EXISTS.matcher(socket.readLine()).matches()) {
                    return;
                }
            } catch (SocketTimeoutException _) {
                // A session in IDLE may be silent for longer than a command may.
            }
        }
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

    private static String findGroup(Pattern pattern, String text) {
        return pattern.matcher(text).results().findFirst().orElseThrow().group(1);
    }

    /**
     * Pipelines {@code commands} and returns the untagged responses that have no literal. {@code literalConsumer}
     * receives each other response with its last literal.
     */
    private List<String> runCommands(List<String> commands, BiConsumer<String, byte[]> literalConsumer)
            throws IOException {
        long startNanos = System.nanoTime();
        try {
            return exchangeCommands(commands, literalConsumer);
        } finally {
            completionListener.accept(startNanos);
        }
    }

    private List<String> exchangeCommands(List<String> commands, BiConsumer<String, byte[]> literalConsumer)
            throws IOException {
        socket.write(IntStream.range(0, commands.size())
                .mapToObj(index -> "t" + index + " " + commands.get(index) + "\r\n")
                .collect(Collectors.joining()));
        List<String> responses = new ArrayList<>();
        int completedCount = 0;
        while (completedCount < commands.size()) {
            String line = socket.readLine();
            byte[] lastLiteral = null;
            for (Matcher literal = LITERAL.matcher(line); literal.find(); ) {
                lastLiteral = socket.readBytes(Integer.parseInt(literal.group(1)));
                String remainder = socket.readLine();
                line += remainder;
                literal.reset(remainder);
            }
            if (lastLiteral != null) {
                literalConsumer.accept(line, lastLiteral);
            } else if (line.startsWith("*")) {
                responses.add(line);
            } else if (!line.startsWith("t" + completedCount++ + " OK")) {
                throw new IOException("An IMAP command failed: " + line);
            } else if (line.contains("[CAPABILITY ")) {
                capabilityResponse = line;
            }
        }
        return responses;
    }
}

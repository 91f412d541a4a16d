package io.stageflow.mail.score;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads training mail from message files, mbox files and directory trees of them, such as Maildirs. */
public final class MessageFiles {
    private static final Pattern MBOX_SEPARATOR = Pattern.compile("From \\S.{0,300}\\d:\\d\\d.*");
    private static final Pattern MESSAGE_START = Pattern.compile("From |[\\w-]+:");
    // The UTF-8 byte order mark, read as ISO-8859-1.
    private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

    /** Receives one message. */
    public interface MessageConsumer {
        void acceptMessage(byte[] message) throws IOException;
    }

    private MessageFiles() {}

    /**
     * Reads the messages under {@code path} in file name order, and returns the number of files skipped as not being
     * mail.
     */
    public static int readMessages(Path path, MessageConsumer consumer) throws IOException {
        int skippedCount = 0;
        try (Stream<Path> paths = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                // ISO-8859-1 maps each byte to one character and back.
                try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
                    skippedCount += readFile(reader, consumer) ? 0 : 1;
                }
            }
        }
        return skippedCount;
    }

    private static boolean readFile(BufferedReader reader, MessageConsumer consumer) throws IOException {
        String line = reader.lines()
                .map(text -> text.replace(BYTE_ORDER_MARK, ""))
                .filter(text -> !text.isBlank())
                .findFirst()
                .orElse("");
        if (!MESSAGE_START.matcher(line).lookingAt()) {
            return false;
        }
        boolean isMbox = line.startsWith("From ");
        boolean followsEmptyLine = false;
        StringBuilder message = new StringBuilder();
        for (; line != null; line = reader.readLine()) {
            if (isMbox && followsEmptyLine && MBOX_SEPARATOR.matcher(line).matches()) {
                consumer.acceptMessage(message.toString().getBytes(StandardCharsets.ISO_8859_1));
                message.setLength(0);
            }
            message.append(line).append("\r\n");
            followsEmptyLine = line.isEmpty();
        }
        consumer.acceptMessage(message.toString().getBytes(StandardCharsets.ISO_8859_1));
        return true;
    }
}

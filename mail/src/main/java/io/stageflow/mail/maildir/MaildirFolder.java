package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One directory of a Maildir++ tree, with Dovecot's files {@code dovecot-uidlist} (version 3) and
 * {@code dovecot-keywords}. Symbolic links are ignored, so a user's Maildir cannot name another user's mail.
 */
record MaildirFolder(String name, Path directory) {
    static final String KEYWORDS_FILE = "dovecot-keywords";
    static final String SUBSCRIPTIONS_FILE = "subscriptions";
    static final int MAX_KEYWORD_COUNT = 26;
    /**
     * A period separates levels in directory names, so one inside a name is escaped as by Dovecot's listescape plugin.
     */
    private static final String ESCAPED_PERIOD = "\\2e";

    static MaildirFolder resolveFolder(Path root, String name) {
        return new MaildirFolder(
                name,
                name.equals(Folders.INBOX.getName())
                        ? root
                        : root.resolve("." + escapeName(name).replace('/', '.')));
    }

    static List<MaildirFolder> listFolders(Path root) throws IOException {
        if (!isMaildir(root)) {
            throw new IOException("directory=" + root + " is not a Maildir: it has no cur directory");
        }
        try (Stream<Path> children = Files.list(root)) {
            return Stream.concat(
                            Stream.of(resolveFolder(root, Folders.INBOX.getName())),
                            children.sorted()
                                    .filter(child ->
                                            child.getFileName().toString().startsWith(".") && isMaildir(child))
                                    .map(child -> new MaildirFolder(
                                            decodeName(child.getFileName()
                                                    .toString()
                                                    .substring(1)),
                                            child)))
                    .toList();
        }
    }

    static List<String> readSubscriptions(Path root) throws IOException {
        List<String> lines = readLines(root.resolve(SUBSCRIPTIONS_FILE));
        return lines.stream()
                .skip(lines.indexOf("V\t2") == 0 ? 1 : 0)
                .map(line -> decodeName(line.replace('\t', '.')))
                .toList();
    }

    static List<String> formatSubscriptions(List<String> names) {
        return Stream.concat(
                        Stream.of("V\t2", ""),
                        names.stream().map(name -> escapeName(name).replace('/', '\t')))
                .toList();
    }

    static String formatFlags(StoredMessage message) {
        StringBuilder letters = new StringBuilder(":2,");
        Stream.of(SystemFlag.values())
                .filter(flag -> flag.isSetOn(message))
                .map(MaildirFolder::getLetter)
                .sorted()
                .forEach(letters::append);
        BitSet.valueOf(new long[] {message.getKeywordMask()}).stream()
                .forEach(index -> letters.append((char) ('a' + index)));
        return letters.toString();
    }

    static FlagSet parseFlags(Path file, Map<Integer, String> keywords) {
        String[] parts = file.getFileName().toString().split(":2,", 2);
        String letters = parts.length == 2 ? parts[1].split(",", 2)[0] : "";
        return FlagSet.newBuilder()
                .setFlagMask(Stream.of(SystemFlag.values())
                        .filter(flag -> letters.indexOf(getLetter(flag)) >= 0)
                        .mapToInt(flag -> flag.mask)
                        .sum())
                .addAllKeywords(letters.chars()
                        .filter(letter -> letter >= 'a' && letter <= 'z')
                        .mapToObj(letter -> keywords.getOrDefault(letter - 'a', "unknown-" + (letter - 'a')))
                        .toList())
                .build();
    }

    Map<Integer, String> readKeywords() throws IOException {
        Map<Integer, String> keywords = new HashMap<>();
        for (String line : readLines(directory.resolve(KEYWORDS_FILE))) {
            if (!line.matches("[0-9]{1,2} [!-~&&[^(){%*\"\\\\\\]]]{1,100}")) {
                throw new IOException(
                        "file=" + directory.resolve(KEYWORDS_FILE) + " has a line that is not a number and a keyword");
            }
            keywords.put(Integer.valueOf(line.split(" ", 2)[0]), line.split(" ", 2)[1]);
        }
        return keywords;
    }

    private static char getLetter(SystemFlag flag) {
        return switch (flag) {
            case SEEN -> 'S';
            case ANSWERED -> 'R';
            case FLAGGED -> 'F';
            case DELETED -> 'T';
            case DRAFT -> 'D';
        };
    }

    private static String escapeName(String name) {
        return name.replace("\\", "\\5c").replace(".", ESCAPED_PERIOD);
    }

    private static String decodeName(String directoryName) {
        return directoryName.replace('.', '/').replace(ESCAPED_PERIOD, ".").replace("\\5c", "\\");
    }

    private static boolean isMaildir(Path path) {
        return Files.isDirectory(path, NOFOLLOW_LINKS) && Files.isDirectory(path.resolve("cur"), NOFOLLOW_LINKS);
    }

    private static List<String> readLines(Path file) throws IOException {
        return Files.isRegularFile(file, NOFOLLOW_LINKS)
                ? Files.readAllLines(file, ISO_8859_1).stream()
                        .filter(line -> !line.isBlank())
                        .toList()
                : List.of();
    }
}

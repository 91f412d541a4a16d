package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One directory of a {@link MaildirTree}, and the flags in the names of its files. */
record MaildirFolder(String name, Path directory) {
    static final int MAX_KEYWORD_COUNT = 26;

    private static final String KEYWORDS_FILE = "dovecot-keywords";

    static String formatFlags(StoredMessage message, BitSet keywordNumbers) {
        StringBuilder letters = new StringBuilder(":2,");
        Stream.of(SystemFlag.values())
                .filter(flag -> flag.isSetOn(message))
                .map(MaildirFolder::getLetter)
                .sorted()
                .forEach(letters::append);
        keywordNumbers.stream().forEach(index -> letters.append((char) ('a' + index)));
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
        Map<Integer, String> keywords = new TreeMap<>();
        for (String line : readLines(directory.resolve(KEYWORDS_FILE))) {
            if (!line.matches("[0-9]{1,2} .*") || !Keywords.isValidName(line.split(" ", 2)[1])) {
                throw new IOException(
                        "file=" + directory.resolve(KEYWORDS_FILE) + " has a line that is not a number and a keyword");
            }
            keywords.put(Integer.valueOf(line.split(" ", 2)[0]), line.split(" ", 2)[1]);
        }
        return keywords;
    }

    void writeKeywords(Map<Integer, String> keywords) throws IOException {
        Files.write(
                directory.resolve(KEYWORDS_FILE),
                keywords.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + entry.getValue())
                        .toList());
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

    static List<String> readLines(Path file) throws IOException {
        return Files.isRegularFile(file, NOFOLLOW_LINKS)
                ? new String(Files.readAllBytes(file), UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank())
                        .toList()
                : List.of();
    }
}

package io.stageflow.bench.mix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real mail, replayed in a shuffled order on long connections without TLS. */
public final class CorpusMix implements MessageMix {

    private static final Pattern MBOX_SEPARATOR = Pattern.compile("(?<=\\n\\r?\\n)(?=From )");
    private static final Pattern MESSAGE_ID = Pattern.compile("(?imd)^(?=Message-ID:)");
    private static final Pattern ENCODED_BODY =
            Pattern.compile("(?imd)^Content-(Type:(?!\\s*text/plain)|Transfer-Encoding:\\s*(base64|quoted))");
    private static final Pattern LEADING_DOT = Pattern.compile("(?md)^\\.");
    private static final Pattern WORD = Pattern.compile(" ([a-z]{6,12}) ");

    private final List<Content> contents;

    private CorpusMix(List<Content> contents) {
        this.contents = contents;
    }

    /**
     * Reads an mbox file, or a directory tree with one message per file. Metadata in JSON or JavaScript files is
     * skipped.
     */
    public static CorpusMix readCorpus(Path path) throws IOException {
        List<Content> contents = new ArrayList<>();
        if (Files.isDirectory(path)) {
            try (Stream<Path> files = Files.walk(path)) {
                for (Path file : files.filter(Files::isRegularFile)
                        .filter(name -> !name.toString().matches(".*\\.js(on)?"))
                        .sorted()
                        .toList()) {
                    contents.add(convertMessage(Files.readString(file, ISO_8859_1)));
                }
            }
        } else {
            MBOX_SEPARATOR
                    .splitAsStream(Files.readString(path, ISO_8859_1))
                    .filter(text -> !text.isBlank())
                    .map(CorpusMix::convertMessage)
                    .forEach(contents::add);
        }
        if (contents.isEmpty()) {
            throw new IOException("corpus=" + path + " holds no messages");
        }
        Collections.shuffle(contents, new SplittableRandom(0));
        return new CorpusMix(contents);
    }

    public int getMessageCount() {
        return contents.size();
    }

    @Override
    public Sender drawSender(SplittableRandom random) {
        return new Sender(
                SenderKind.LARGE, SenderKind.LARGE.drawAddress(random, () -> 0), false, random.nextInt(200, 1_000));
    }

    @Override
    public Content createContent(long contentNumber, boolean isSpam) {
        return contents.get((int) (contentNumber % contents.size()));
    }

    @Override
    public int estimateSizeBytes(long contentNumber, boolean isSpam) {
        return createContent(contentNumber, isSpam).bytes().length;
    }

    private static Content convertMessage(String stored) {
        String text = (stored.startsWith("From ") ? stored.substring(stored.indexOf('\n') + 1) : stored)
                .lines()
                .collect(Collectors.joining("\r\n", "", "\r\n"));
        int headerEnd = text.contains("\r\n\r\n") ? text.indexOf("\r\n\r\n") : text.length();
        String header = MESSAGE_ID.matcher(text.substring(0, headerEnd)).replaceAll("Original-");
        String body = text.substring(headerEnd);
        Matcher word = WORD.matcher(body);
        return new Content(
                (header + body).getBytes(ISO_8859_1),
                LEADING_DOT.matcher(header + body).replaceAll("..").getBytes(ISO_8859_1),
                !ENCODED_BODY.matcher(header).find() && word.find() ? word.group(1) : null);
    }
}

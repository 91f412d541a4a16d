package io.stageflow.mail.score;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A byte sequence that marks a part as malicious wherever it occurs. */
record Signature(String name, byte[] pattern) {
    static final int MIN_LENGTH_BYTES = Long.BYTES;
    static final int MAX_LENGTH_BYTES = 4096;

    /** The standard test patterns. EICAR is in hexadecimal so that virus scanners do not quarantine this class. */
    static final List<Signature> TEST_SIGNATURES = List.of(
            new Signature(
                    "GTUBE", "XJS*C4JDBQADN1.NSBN3*2IDNEN*GTUBE-STANDARD-ANTI-UBE-TEST-EMAIL*C.34X".getBytes(UTF_8)),
            new Signature(
                    "EICAR",
                    HexFormat.of()
                            .parseHex("58354f2150254041505b345c505a58353428505e2937434329377d2445494341522d"
                                    + "5354414e444152442d414e544956495255532d544553542d46494c452124482b482a")));

    private static final Logger LOGGER = LoggerFactory.getLogger(Signature.class);
    private static final Pattern LINE = Pattern.compile(
            "(?<name>[ -9;-~]{1,128}):(?<target>\\d+|\\*):(?<offset>[^:]+):(?<hex>[\\w?*{}()\\[\\]|!-]+)"
                    + "(:(?<minLevel>\\d+)?(:(?<maxLevel>\\d+)?)?)?");
    /** That of ClamAV 1.4. A signature can be limited to a range of levels, which is how databases retire it. */
    private static final int FUNCTIONALITY_LEVEL = 210;

    /**
     * Parses a ClamAV {@code .ndb} file. Signatures that need a file type, an offset or a wildcard are skipped with a
     * warning.
     */
    static List<Signature> parseFile(Path file) throws IOException {
        List<Signature> signatures = new ArrayList<>();
        int lineCount =
                readLines(file, line -> Optional.ofNullable(parseLine(line)).ifPresent(signatures::add));
        int skippedCount = lineCount - signatures.size();
        if (skippedCount > 0) {
            LOGGER.warn(
                    "{}: loaded {} signatures and skipped {}; supported are literals of {} to {} bytes with target 0 and offset * that ClamAV has not retired; use score.clamd for the others",
                    file,
                    signatures.size(),
                    skippedCount,
                    MIN_LENGTH_BYTES,
                    MAX_LENGTH_BYTES);
        }
        return signatures;
    }

    /** Returns the names of the signatures that a ClamAV {@code .ign2} file disables. */
    static List<String> parseIgnoredNames(Path file) throws IOException {
        List<String> names = new ArrayList<>();
        readLines(file, line -> names.add(line.split(":", 2)[0]));
        return names;
    }

    /** Parses the lines that are neither empty nor comments, and returns their count. */
    private static int readLines(Path file, Consumer<String> parser) throws IOException {
        int parsedCount = 0;
        int lineNumber = 0;
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                String content = line.replace("\ufeff", "").strip();
                if (!content.isEmpty() && !content.startsWith("#")) {
                    parser.accept(content);
                    parsedCount++;
                }
            }
        } catch (IllegalArgumentException failure) {
            throw new IOException("%s:%d: %s".formatted(file, lineNumber, failure.getMessage()), failure);
        } catch (IOException failure) {
            throw new IOException("cannot read signature file %s: %s".formatted(file, failure), failure);
        }
        return parsedCount;
    }

    private static @Nullable Signature parseLine(String line) {
        Matcher matcher = LINE.matcher(line);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected NAME:TARGET:OFFSET:HEX");
        }
        String hex = matcher.group("hex");
        if (!hex.chars().allMatch(Character::isLetterOrDigit)) {
            return null;
        }
        byte[] pattern = HexFormat.of().parseHex(hex);
        boolean isSupported = List.of("0", "*").contains(matcher.group("target"))
                && matcher.group("offset").equals("*")
                && parseLevel(matcher.group("minLevel")) <= FUNCTIONALITY_LEVEL
                && parseLevel(matcher.group("maxLevel")) >= FUNCTIONALITY_LEVEL
                && pattern.length >= MIN_LENGTH_BYTES
                && pattern.length <= MAX_LENGTH_BYTES;
        return isSupported ? new Signature(matcher.group("name"), pattern) : null;
    }

    private static int parseLevel(@Nullable String level) {
        return level == null ? FUNCTIONALITY_LEVEL : Integer.parseInt(level);
    }
}

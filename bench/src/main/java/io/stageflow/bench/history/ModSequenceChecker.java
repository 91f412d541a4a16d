package io.stageflow.bench.history;

import io.stageflow.bench.client.ImapClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client's cache of one folder, which it updates with QRESYNC and compares with a full listing. It also changes a
 * flag at each visit. Nothing else may expunge messages of the folder. One thread owns it.
 */
final class ModSequenceChecker {
    private static final Pattern MESSAGE =
            Pattern.compile("\\* \\d+ FETCH \\(UID (\\d+) FLAGS \\((.*)\\) MODSEQ \\((\\d+)\\)\\)");
    private static final Pattern CODE = Pattern.compile("\\* OK \\[(UIDVALIDITY|HIGHESTMODSEQ) (\\d+)]");

    private record Message(boolean isFlagged, long modSequence) {}

    private final String folder;
    private NavigableMap<Long, Message> cachedMessages = new TreeMap<>();
    private long uidValidity = 1;

    /** The cache has all changes up to this value. */
    private long cachedModSequence = 1;

    private long maxSeenModSequence;
    private int visitCount;

    ModSequenceChecker(String folder) {
        this.folder = folder;
    }

    /**
     * Returns a violation, if any. {@code client} has enabled QRESYNC. A visit that fails leaves the cache as it is.
     */
    Optional<String> visitFolder(ImapClient client) throws IOException {
        List<String> selection =
                client.runCommand("SELECT %s (QRESYNC (%d %d))".formatted(folder, uidValidity, cachedModSequence));
        if (selection.stream().anyMatch(line -> line.startsWith("* OK [NOMODSEQ]"))) {
            return Optional.empty();
        }
        Optional<String> violation = checkResponses(selection, client.runCommand("UID FETCH 1:* (FLAGS MODSEQ)"));
        if (!cachedMessages.isEmpty()) {
            Map.Entry<Long, Message> target =
                    List.copyOf(cachedMessages.entrySet()).get(visitCount++ * 37 % cachedMessages.size());
            recordModSequences(parseMessages(client.runCommand("UID STORE %d (UNCHANGEDSINCE %d) %sFLAGS (\\Flagged)"
                    .formatted(
                            target.getKey(),
                            target.getValue().modSequence(),
                            target.getValue().isFlagged() ? "-" : "+"))));
        }
        return violation;
    }

    /** Takes the untagged responses of a resynchronization, and of a later listing of all messages. */
    Optional<String> checkResponses(List<String> selection, List<String> listing) {
        Map<String, Long> codes = new HashMap<>();
        selection.stream()
                .map(CODE::matcher)
                .filter(Matcher::lookingAt)
                .forEach(code -> codes.putIfAbsent(code.group(1), Long.valueOf(code.group(2))));
        long highestModSequence = codes.getOrDefault("HIGHESTMODSEQ", 0L);
        long newUidValidity = codes.getOrDefault("UIDVALIDITY", 0L);
        NavigableMap<Long, Message> listedMessages = parseMessages(listing);
        Optional<String> violation = Optional.empty();
        if (newUidValidity == uidValidity) {
            violation = findViolation(highestModSequence, parseMessages(selection), listedMessages);
        } else {
            maxSeenModSequence = 0;
        }
        uidValidity = newUidValidity;
        cachedModSequence = highestModSequence;
        cachedMessages = listedMessages;
        maxSeenModSequence = Math.max(maxSeenModSequence, highestModSequence);
        recordModSequences(listedMessages);
        return violation.map(text -> "folder=" + folder + ": " + text);
    }

    private Optional<String> findViolation(
            long highestModSequence, Map<Long, Message> changes, Map<Long, Message> listedMessages) {
        if (highestModSequence < maxSeenModSequence) {
            return Optional.of(
                    "HIGHESTMODSEQ=%d is below the earlier value %d".formatted(highestModSequence, maxSeenModSequence));
        }
        for (Map.Entry<Long, Message> entry : listedMessages.entrySet()) {
            Message listed = entry.getValue();
            Message cached = cachedMessages.get(entry.getKey());
            if (cached != null && !listed.equals(cached) && listed.modSequence() <= cached.modSequence()) {
                return Optional.of("uid=%d changed from %s to %s".formatted(entry.getKey(), cached, listed));
            }
            if (listed.modSequence() <= highestModSequence
                    && !listed.equals(changes.getOrDefault(entry.getKey(), cached))) {
                return Optional.of(
                        "QRESYNC since %d omitted uid=%d with %s".formatted(cachedModSequence, entry.getKey(), listed));
            }
        }
        return Optional.empty();
    }

    private void recordModSequences(Map<Long, Message> messages) {
        messages.values().forEach(message -> maxSeenModSequence = Math.max(maxSeenModSequence, message.modSequence()));
    }

    private static NavigableMap<Long, Message> parseMessages(List<String> responses) {
        NavigableMap<Long, Message> messages = new TreeMap<>();
        responses.stream()
                .map(MESSAGE::matcher)
                .filter(Matcher::matches)
                .forEach(message -> messages.put(
                        Long.valueOf(message.group(1)),
                        new Message(message.group(2).contains("\\Flagged"), Long.parseLong(message.group(3)))));
        return messages;
    }
}

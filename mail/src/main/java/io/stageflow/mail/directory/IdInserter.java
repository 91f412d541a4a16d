package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Adds to each user of a file the id of the mailbox that it has in a cluster, and changes no other byte. */
public final class IdInserter {
    /** Calls {@link IdLookup#findMailboxes} on a node. */
    public interface Node {
        IdLookup.Result findMailboxes(IdLookup.Request request) throws InterruptedException;
    }

    /** The numbers of users that have got an id, and that still have none. */
    public record Counts(long addedIdCount, long usersWithoutIdCount) {}

    private static final int BATCH_LINE_COUNT = 4096;
    private static final Pattern LINE = Pattern.compile("[^\\r\\n]*+(?:\\r\\n?|\\n)|[^\\r\\n]+");

    private final Node node;
    private final Consumer<String> problemConsumer;
    /** The mailboxes that have got an id and are not named after their user, which several users may share. */
    private final Set<String> assignedMailboxes = new HashSet<>();

    private long lineCount;
    private long addedIdCount;
    private long usersWithoutIdCount;

    private IdInserter(Node node, Consumer<String> problemConsumer) {
        this.node = node;
        this.problemConsumer = problemConsumer;
    }

    /** Replaces {@code userFile}, or the target of that link, atomically with a file of the same owner and mode. */
    public static Counts insertIds(Path userFile, Node node, Consumer<String> problemConsumer)
            throws IOException, InterruptedException {
        Path target = userFile.toRealPath();
        Path temporaryFile = Files.createTempFile(target.getParent(), "." + target.getFileName(), ".tmp");
        IdInserter inserter = new IdInserter(node, problemConsumer);
        try (OpenUserFile source = OpenUserFile.openFile(target)) {
            try (Writer output = Files.newBufferedWriter(temporaryFile, UTF_8)) {
                inserter.copyLines(new Scanner(source.createReader()), output);
            }
            if (inserter.addedIdCount > 0) {
                try (FileChannel channel = FileChannel.open(temporaryFile)) {
                    channel.force(true);
                }
                copyAttributes(target, temporaryFile);
                if (!source.isCurrent()) {
                    throw new IOException("it was changed during the command; run the command again");
                }
                Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            }
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        return new Counts(inserter.addedIdCount, inserter.usersWithoutIdCount);
    }

    private void copyLines(Scanner input, Writer output) throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>();
        List<String> lineBreaks = new ArrayList<>();
        boolean hasLine;
        do {
            String text = input.findWithinHorizon(LINE, 0);
            if (input.ioException() != null) {
                throw new IOException("it is not readable as UTF-8: " + input.ioException(), input.ioException());
            }
            hasLine = text != null;
            if (hasLine) {
                String line = text.lines().findFirst().orElseThrow();
                lines.add(line);
                lineBreaks.add(text.substring(line.length()));
            }
            if (!hasLine || lines.size() == BATCH_LINE_COUNT) {
                appendIds(lines);
                for (int index = 0; index < lines.size(); index++) {
                    output.append(lines.get(index)).append(lineBreaks.get(index));
                }
                lines.clear();
                lineBreaks.clear();
            }
        } while (hasLine);
    }

    private void appendIds(List<String> lines) throws InterruptedException {
        IdLookup.Result result = node.findMailboxes(new IdLookup.Request(lineCount + 1, lines));
        result.problems().forEach(this::reportProblem);
        for (IdLookup.Match match : result.matches()) {
            if (match.mailbox().equals(match.address()) || assignedMailboxes.add(match.mailbox())) {
                lines.set(
                        match.lineIndex(),
                        UserFileParser.appendId(lines.get(match.lineIndex()), AccountIds.formatId(match.mailbox())));
                addedIdCount++;
            } else {
                reportProblem("line %d: %s"
                        .formatted(
                                lineCount + match.lineIndex() + 1,
                                IdLookup.describeSharing(match.address(), match.mailbox())));
            }
        }
        lineCount += lines.size();
    }

    private void reportProblem(String problem) {
        usersWithoutIdCount++;
        problemConsumer.accept(problem);
    }

    private static void copyAttributes(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        view.setOwner(attributes.owner());
        view.setGroup(attributes.group());
        view.setPermissions(attributes.permissions());
    }
}

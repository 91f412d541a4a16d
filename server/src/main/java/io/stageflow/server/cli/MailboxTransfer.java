package io.stageflow.server.cli;

import io.stageflow.mail.application.MigrationRoutes;
import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the client side of {@code mailbox import} and {@code mailbox export}. */
final class MailboxTransfer {
    /** Sends one of the requests that transfer a mailbox. */
    interface Step {
        MigrationRoutes.Result sendRequest(AdminClient client, Entry entry, String runId) throws InterruptedException;
    }

    static final class Entry {
        @Parameters(index = "0", paramLabel = "ADDRESS", description = "The mailbox.")
        String address = "";

        @Parameters(
                index = "1",
                paramLabel = "MAILDIR",
                description =
                        "A directory on the node, below its migration.directory. With --from, the login on that server.")
        String maildir = "";
    }

    static final class Source {
        @ArgGroup(exclusive = false)
        Entry entry = new Entry();

        @Option(names = "--list", paramLabel = "FILE", description = "A file with one ADDRESS MAILDIR per line.")
        @Nullable
        Path listFile;
    }

    @Mixin
    private AdminOptions admin = new AdminOptions();

    @ArgGroup(multiplicity = "1")
    private Source source = new Source();

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description = "Concurrent mailboxes of a list. Default: ${DEFAULT-VALUE}.")
    private int jobCount = 16;

    boolean hasList() {
        return source.listFile != null;
    }

    void transferMaildirs(String direction, Map<String, Object> options) throws IOException, InterruptedException {
        transferMailboxes(direction, (client, entry, runId) -> {
            Map<String, Object> parameters = new HashMap<>(options);
            parameters.putAll(Map.of("address", entry.address, "maildir", entry.maildir, "run_id", runId));
            return client.sendRequest("POST", "/mailbox/" + direction, parameters, MigrationRoutes.Result.class);
        });
    }

    /** {@code direction} is {@code import} or {@code export}. A failed mailbox of a list does not stop the others. */
    void transferMailboxes(String direction, Step request) throws IOException, InterruptedException {
        if (jobCount < 1) {
            throw new UserError("--jobs " + jobCount + ": expected at least 1");
        }
        try (AdminClient client = admin.createClient()) {
            if (source.listFile == null) {
                transferMailbox(client, direction, request, source.entry);
                return;
            }
            List<Entry> entries = readEntries(source.listFile);
            List<Future<Boolean>> results = new ArrayList<>();
            try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
                entries.forEach(
                        entry -> results.add(executor.submit(() -> tryTransfer(client, direction, request, entry))));
            }
            long failureCount =
                    results.stream().filter(result -> !result.resultNow()).count();
            if (failureCount > 0) {
                throw new UserError("%d of %d mailboxes failed".formatted(failureCount, entries.size()));
            }
        }
    }

    private static List<Entry> readEntries(Path file) throws IOException {
        List<Entry> entries = new ArrayList<>();
        Set<String> addresses = new HashSet<>();
        Set<Path> maildirs = new HashSet<>();
        int lineNumber = 0;
        for (String line : Files.readAllLines(file)) {
            lineNumber++;
            String[] fields = line.replace("\uFEFF", "").strip().split("\\h+", 2);
            if (fields[0].isEmpty() || fields[0].startsWith("#")) {
                continue;
            }
            if (fields.length < 2) {
                throw new UserError("%s:%d: expected ADDRESS MAILDIR".formatted(file, lineNumber));
            }
            if (!addresses.add(fields[0].toLowerCase(Locale.ROOT))
                    || !maildirs.add(Path.of(fields[1]).normalize())) {
                throw new UserError(
                        "%s:%d: an earlier line has the same address or source".formatted(file, lineNumber));
            }
            Entry entry = new Entry();
            entry.address = fields[0];
            entry.maildir = fields[1];
            entries.add(entry);
        }
        if (entries.isEmpty()) {
            throw new UserError(file + " names no mailbox");
        }
        return entries;
    }

    private boolean tryTransfer(AdminClient client, String direction, Step request, Entry entry)
            throws InterruptedException {
        try {
            transferMailbox(client, direction, request, entry);
            return true;
        } catch (RuntimeException failure) {
            System.err.printf("stageflow: %s: %s%n", entry.address, UserError.describeFailure(failure));
            return false;
        }
    }

    private void transferMailbox(AdminClient client, String direction, Step request, Entry entry)
            throws InterruptedException {
        String runId = UUID.randomUUID().toString();
        long messageCount = 0;
        Set<String> warnings = new LinkedHashSet<>();
        List<String> queueIdRanges = new ArrayList<>();
        MigrationRoutes.Result step;
        do {
            step = request.sendRequest(client, entry, runId);
            messageCount += step.progress().messageCount();
            queueIdRanges.addAll(step.progress().queueIdRanges());
            step.progress()
                    .queueIdRanges()
                    .forEach(range -> System.err.printf("%s: queued as %s%n", entry.address, range));
            for (String warning : step.progress().warnings()) {
                if (warnings.add(warning)) {
                    System.err.printf("Warning: %s: %s%n", entry.address, warning);
                }
            }
            if (!step.progress().isComplete()) {
                System.err.printf("%s: %d messages so far%n", entry.address, messageCount);
            }
        } while (!step.progress().isComplete());
        MigrationRoutes.Result total = new MigrationRoutes.Result(
                step.directory(), new TransferProgress(messageCount, true, List.copyOf(warnings), queueIdRanges));
        admin.printResult(
                total,
                () -> System.out.printf(
                        "%d messages %sed: %s%n", total.progress().messageCount(), direction, total.directory()));
    }
}

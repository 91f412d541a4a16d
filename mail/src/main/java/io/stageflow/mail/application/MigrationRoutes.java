package io.stageflow.mail.application;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sun.net.httpserver.HttpExchange;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.imapsource.ImapAccount;
import io.stageflow.mail.imapsource.ImapSource;
import io.stageflow.mail.maildir.ExportRun;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportRun;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.maildir.MaildirExporter;
import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The admin routes that import and export mailboxes. They reach only files below {@code rootDirectory}. */
public record MigrationRoutes(
        Path rootDirectory,
        GraphRuntime<Envelope> runtime,
        UserDirectory directory,
        boolean canSend,
        Cache<String, ImportRun> importsByQuery,
        Cache<String, ExportRun> exportsByQuery) {
    /** Shorter than the client's timeout. The client repeats a request that is not complete. */
    private static final long REQUEST_NANOS = Duration.ofSeconds(45).toNanos();

    /** Also shorter than the client's timeout, which one listing or message of a slow IMAP server can exceed. */
    private static final Duration POLL_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration RUN_TIMEOUT = Duration.ofMinutes(2);

    /** The route of {@link ImapImport}, whose password must not be in a URL. */
    public static final String IMAP_IMPORT_PATH = "/mailbox/import-imap";

    /** The JSON body of one call of an import from an IMAP server. */
    public record ImapImport(String address, String runId, ImportOptions options, ImapAccount account) {}

    private interface ImportCall {
        TransferProgress runImport(MailboxImporter importer) throws IOException, InterruptedException;
    }

    /** The response; {@code directory} is the absolute path on the node, or the IMAP account. */
    public record Result(String directory, TransferProgress progress) {}

    MigrationRoutes(Path rootDirectory, GraphRuntime<Envelope> runtime, UserDirectory directory, boolean canSend) {
        this(
                rootDirectory,
                runtime,
                directory,
                canSend,
                Caffeine.newBuilder().expireAfterWrite(RUN_TIMEOUT).build(),
                Caffeine.newBuilder().expireAfterWrite(RUN_TIMEOUT).build());
    }

    void addRoutes(AdminServer server, NodeOperations operations) {
        server.addRoute("POST", "/mailbox/import", exchange -> {
            operations.requireSlots();
            return transferMailbox(exchange, true);
        });
        PolledCalls<TransferProgress> imapCalls = new PolledCalls<>(POLL_TIMEOUT);
        server.addBinaryRoute(IMAP_IMPORT_PATH, request -> {
            operations.requireSlots();
            ImapImport call = Json.MAPPER.readValue(request, ImapImport.class);
            TransferProgress progress = imapCalls
                    .pollCall(call.toString(), () -> importFromImap(call))
                    .orElseGet(() -> new TransferProgress(0, /* isComplete= */ false, List.of(), List.of()));
            return Json.MAPPER.writeValueAsBytes(new Result(call.account().toString(), progress));
        });
        server.addRoute("POST", "/mailbox/export", exchange -> transferMailbox(exchange, false));
    }

    private static ImportOptions readImportOptions(HttpExchange exchange) {
        return new ImportOptions(
                getOption(
                        exchange,
                        "uid_validity",
                        Settings.createEnumParser(ImportOptions.UidValidity.class),
                        ImportOptions.UidValidity.AUTO),
                getOption(exchange, "assume_expunged", Settings::parseBoolean, false),
                getOption(
                        exchange,
                        "unknown_files",
                        Settings.createEnumParser(ImportOptions.UnknownFiles.class),
                        ImportOptions.UnknownFiles.REFUSE),
                getOption(
                        exchange,
                        "missing_folders",
                        Settings.createEnumParser(ImportOptions.MissingFolders.class),
                        ImportOptions.MissingFolders.REFUSE),
                ImportOptions.VirtualFolders.REFUSE,
                /* dropsInvalidFlags= */ false);
    }

    private static <T> T getOption(HttpExchange exchange, String name, Settings.ValueParser<T> parser, T defaultValue) {
        return ("&" + exchange.getRequestURI().getRawQuery()).contains("&" + name + "=")
                ? AdminServer.getParameter(exchange, name, parser)
                : defaultValue;
    }

    private TransferProgress importFromImap(ImapImport request) throws InterruptedException {
        String mailbox = findMailbox(request.address());
        // The deadline starts at its first check, so that a slow listing leaves time for messages.
        AtomicLong startNanos = new AtomicLong();
        BooleanSupplier mayContinue = () ->
                startNanos.compareAndSet(0, System.nanoTime()) || System.nanoTime() - startNanos.get() < REQUEST_NANOS;
        try (ImapSource source = new ImapSource(request.account(), request.options())) {
            return continueImport(
                    mailbox,
                    request.runId(),
                    request.account(),
                    request.options(),
                    mayContinue,
                    importer -> importer.importMailbox(source));
        } catch (IOException failure) {
            throw new UserError(UserError.describeFailure(failure), failure);
        }
    }

    /** Equal requests with a {@code runId} share a run. Without that run, a call checks all folders again. */
    private TransferProgress continueImport(
            String mailbox,
            String runId,
            Object source,
            ImportOptions options,
            BooleanSupplier mayContinue,
            ImportCall call)
            throws IOException, InterruptedException {
        String key = List.of(mailbox, runId, source, options).toString();
        ImportRun run = runId.isEmpty()
                ? null
                : Objects.requireNonNullElseGet(importsByQuery.asMap().remove(key), ImportRun::new);
        TransferProgress progress =
                call.runImport(new MailboxImporter(runtime, mailbox, options, mayContinue, run).setCanSend(canSend));
        if (run != null && !progress.isComplete()) {
            importsByQuery.put(key, run);
        }
        return progress;
    }

    /** Shares a run as {@link #continueImport} does. */
    private TransferProgress continueExport(
            HttpExchange exchange, String mailbox, Path maildir, BooleanSupplier mayContinue) throws IOException {
        String key = mailbox + "?" + exchange.getRequestURI().getRawQuery();
        ExportRun run = getOption(exchange, "run_id", text -> text, "").isEmpty()
                ? null
                : Objects.requireNonNullElseGet(exportsByQuery.asMap().remove(key), ExportRun::new);
        boolean deletesObsoleteFiles = getOption(exchange, "delete", Settings::parseBoolean, false);
        TransferProgress progress =
                new MaildirExporter(runtime, mailbox, deletesObsoleteFiles, mayContinue, run).exportMailbox(maildir);
        if (run != null && !progress.isComplete()) {
            exportsByQuery.put(key, run);
        }
        return progress;
    }

    private String findMailbox(String address) {
        return directory
                .findMailbox(address)
                .join()
                .orElseThrow(() -> new UserError("the directory has no user " + address));
    }

    private AdminServer.Response transferMailbox(HttpExchange exchange, boolean isImport) throws InterruptedException {
        Path root = rootDirectory.toAbsolutePath().normalize();
        Path maildir =
                root.resolve(AdminServer.getParameter(exchange, "maildir")).normalize();
        if (!maildir.startsWith(root)) {
            return AdminServer.Response.createError(
                    400, "maildir=" + maildir + " is outside migration.directory=" + root);
        }
        String mailbox = findMailbox(AdminServer.getParameter(exchange, "address"));
        long startNanos = System.nanoTime();
        BooleanSupplier mayContinue = () -> System.nanoTime() - startNanos < REQUEST_NANOS;
        try {
            return AdminServer.Response.createJson(
                    200,
                    new Result(
                            maildir.toString(),
                            isImport
                                    ? continueImport(
                                            mailbox,
                                            getOption(exchange, "run_id", text -> text, ""),
                                            maildir,
                                            readImportOptions(exchange),
                                            mayContinue,
                                            importer -> importer.importMailbox(maildir))
                                    : continueExport(exchange, mailbox, maildir, mayContinue)));
        } catch (IOException failure) {
            return AdminServer.Response.createError(400, UserError.describeFailure(failure));
        }
    }
}

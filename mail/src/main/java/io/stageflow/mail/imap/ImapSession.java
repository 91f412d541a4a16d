package io.stageflow.mail.imap;

import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEvent;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The command loop of one connection, with its authentication and selection state. Its thread owns it. */
final class ImapSession implements Runnable {
    static final String STARVED_TEXT = "[UNAVAILABLE] This server is too slow at present; connect again";

    private static final Logger LOGGER = LoggerFactory.getLogger(ImapSession.class);
    private static final String CAPABILITIES =
            "IMAP4rev1 LITERAL+ SASL-IR ID IDLE NAMESPACE CHILDREN SPECIAL-USE UIDPLUS MOVE UNSELECT UNAUTHENTICATE QUOTA STATUS=SIZE ENABLE ESEARCH LIST-EXTENDED LIST-STATUS SORT THREAD=REFERENCES";

    static final String OVERLOAD_TEXT = "[UNAVAILABLE] The server is overloaded; try again later";

    static final Duration LOGIN_TIMEOUT = Duration.ofMinutes(2);
    /** RFC 3501 5.4 requires at least 30 minutes. */
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(31);

    /** NAT and load balancers drop silent connections. Each response also wakes a phone's radio. */
    static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(90);

    private static final Duration IDLE_RETRY_DELAY = Duration.ofSeconds(1);

    private static final String NO_VIEW_MEMORY_TEXT =
            "[UNAVAILABLE] Too many large folders are selected on this server";

    private final ImapContext context;
    private final ImapConnection connection;
    private final ViewLease viewLease;
    private ModSequenceReporter modSequences;
    private @Nullable ActiveLogin login;
    private @Nullable SelectedFolder selected;
    private String selectedName = "";
    private @Nullable IOException selectionFailure;
    private boolean isCounted;
    private boolean isLoggedOut;

    ImapSession(ImapContext context, ImapConnection connection) {
        this.context = context;
        this.connection = connection;
        this.viewLease = new ViewLease(connection.resources);
        this.modSequences = new ModSequenceReporter(connection);
    }

    @Override
    public void run() {
        try {
            boolean usesImplicitTls = context.settings().usesImplicitTls();
            if (connection.awaitAdmission(connection.resources.admission.sessions)) {
                if (usesImplicitTls) {
                    connection.startTls(requireTlsContext(), /* isImplicit= */ true);
                }
                connection.writeLine("* OK [CAPABILITY " + listCapabilities() + "] Stageflow is ready");
                runCommands();
            } else if (!usesImplicitTls) {
                // With implicit TLS, the handshake for this response would take the CPU that is lacking.
                connection.writeLine("* BYE " + OVERLOAD_TEXT);
            }
            connection.flushOutput();
        } catch (IOException | RejectedExecutionException failure) {
            LOGGER.debug("An IMAP connection failed: {}", failure.getMessage());
        } catch (RuntimeException defect) {
            LOGGER.error("An IMAP session ended with an exception", defect);
        } finally {
            closeLogin();
            viewLease.releaseMemory();
            connection.releaseMemory();
            connection.closeChannel();
        }
    }

    private void runCommands() throws IOException {
        connection.setDeadline(LOGIN_TIMEOUT);
        try {
            while (!isLoggedOut) {
                extendDeadline();
                CommandReader reader = new CommandReader(
                        connection,
                        ImapConnection.MAX_COMMAND_BYTES,
                        context.settings().getFolderNames());
                extendDeadline();
                runCommand(reader);
                updateViewLease();
                connection.releaseMemory();
                TimeSlice.yieldIfExpired();
            }
        } catch (IOException failure) {
            connection.releaseMemory();
            connection.writeLine("* BYE " + failure.getMessage());
        }
    }

    private void updateViewLease() throws IOException {
        if (selected == null) {
            viewLease.releaseMemory();
        } else if (!viewLease.tryReserveMemory(selected)) {
            selected = null;
            throw new IOException(NO_VIEW_MEMORY_TEXT);
        }
    }

    private void closeLogin() {
        if (login != null) {
            login.close();
            login = null;
        }
    }

    private void extendDeadline() {
        if (login != null) {
            connection.setDeadline(IDLE_TIMEOUT);
        }
    }

    private void runCommand(CommandReader reader) throws IOException {
        if (context.runtime().getSource().isCpuStarved()) {
            throw new IOException(STARVED_TEXT);
        }
        String tag = "*";
        try {
            reader.readTag();
            tag = reader.getTag();
            reader.checkLength();
            String name = reader.readKeyword();
            if (!admitCommand(name)) {
                connection.writeLine(tag + " NO " + OVERLOAD_TEXT);
            } else if (name.equals("STARTTLS") && login == null) {
                SslContext tlsContext = requireTlsContext();
                connection.writeLine(tag + " OK Begin TLS negotiation");
                connection.startTls(tlsContext, /* isImplicit= */ false);
            } else if (name.equals("APPEND")) {
                String text = AppendCommand.appendMessage(context, connection, requireAccount(), reader);
                synchronizeAfterCommand(true);
                modSequences.writePendingReport();
                connection.writeLine(tag + " OK " + text);
            } else {
                String responseCode = dispatchCommand(name, reader);
                connection.writeLine(tag + " OK " + formatCompletion(name, modSequences.completeCommand(responseCode)));
            }
        } catch (ImapException rejection) {
            synchronizeAfterCommand(false);
            modSequences.writePendingReport();
            connection.writeLine(tag + " " + rejection.getMessage());
        } catch (MailboxException rejection) {
            synchronizeAfterCommand(false);
            modSequences.writePendingReport();
            connection.writeLine(tag + " NO " + describeStatus(rejection.getStatus()));
        } catch (CompletionException | UnavailableException | UncheckedIOException failure) {
            rethrowIfDefect(failure);
            modSequences.writePendingReport();
            connection.writeLine(
                    tag + " NO [UNAVAILABLE] A server that this command needs did not answer; try again later");
        }
        reader.skipRemainder();
        if (selectionFailure != null) {
            throw selectionFailure;
        }
    }

    /** Returns false if the command is refused. The commands before a login were admitted with their session. */
    private boolean admitCommand(String name) throws IOException {
        ReaderAdmission admission = connection.resources.admission;
        if (login != null && !name.equals("LOGOUT") && !connection.awaitAdmission(admission.commands)) {
            if (name.equals("SELECT") || name.equals("EXAMINE")) {
                closeBeforeSelection(); // RFC 3501 6.3.1.
            }
            return false;
        }
        if (login != null) {
            admission.commands.recordStart();
        }
        admission.load.recordOperation();
        return true;
    }

    private void countSession(boolean hasLoggedIn) {
        if (!isCounted) {
            isCounted = true;
            connection.resources.admission.recordSession(hasLoggedIn);
        }
    }

    static String formatCompletion(String commandName, String responseCode) {
        return (responseCode.isEmpty() ? "" : "[" + responseCode + "] ") + commandName + " completed";
    }

    /** Runs a command and returns its response code, which may be empty. */
    private String dispatchCommand(String name, CommandReader reader) throws IOException {
        if (login != null) {
            connection.reserveContentMemory(SessionMemory.MIN_CONTENT_BYTES);
        }
        switch (name) {
            case "CAPABILITY" -> {
                connection.writeLine("* CAPABILITY " + listCapabilities());
                synchronizeAfterCommand(false);
            }
            case "ID" -> {
                reader.readList(reader::readString);
                connection.writeLine("* ID (\"name\" \"Stageflow\")");
                synchronizeAfterCommand(false);
            }
            case "NOOP", "CHECK" -> synchronizeSelected(true);
            case "LOGOUT" -> {
                connection.writeLine("* BYE Logging out");
                isLoggedOut = true;
            }
            case "LOGIN", "AUTHENTICATE" -> {
                if (login != null) {
                    throw ImapException.createBad("The session is already authenticated");
                }
                try {
                    login = new LoginCommand(context, connection, () -> countSession(/* hasLoggedIn= */ false))
                            .authenticateUser(name, reader);
                } finally {
                    countSession(login != null);
                }
                context.runtime()
                        .getKeyedClient()
                        .prepareCommand(requireAccount().mailbox());
                return "CAPABILITY " + listCapabilities();
            }
            case "UNAUTHENTICATE" -> {
                requireAccount();
                closeLogin();
                selected = null;
                modSequences = new ModSequenceReporter(connection);
                connection.assignOwner(null);
                connection.setDeadline(LOGIN_TIMEOUT);
            }
            case "ENABLE" -> {
                requireAccount();
                modSequences.enableExtensions(reader, offersModSequences());
            }
            case "SELECT", "EXAMINE" -> {
                return selectFolder(name.equals("EXAMINE"), reader);
            }
            case "CLOSE", "UNSELECT" -> {
                SelectedFolder folder = requireSelected();
                reader.expectEnd();
                if (name.equals("CLOSE") && !folder.isReadOnly) {
                    recordExpunge(name);
                    new ExpungeCommand(folder).expungeAtClose();
                }
                selected = null;
                modSequences.endSelection();
            }
            case "IDLE" -> runIdle();
            case "UID" -> {
                return runMessageCommand(reader.readKeyword(), true, reader);
            }
            case "FETCH", "SEARCH", "SORT", "THREAD", "STORE", "COPY", "MOVE", "EXPUNGE" -> {
                return runMessageCommand(name, false, reader);
            }
            default -> {
                String responseCode = new FolderCommands(
                                connection, createClient(), requireAccount(), context.settings(), modSequences)
                        .runCommand(name, reader);
                synchronizeAfterCommand(true);
                return responseCode;
            }
        }
        return "";
    }

    private String selectFolder(boolean isReadOnly, CommandReader reader) throws IOException {
        MailboxClient client = createClient();
        SelectCommand command = new SelectCommand(connection, modSequences, reader);
        closeBeforeSelection();
        try {
            SelectedFolder folder = command.selectFolder(client, isReadOnly);
            if (!viewLease.tryReserveMemory(folder)) {
                throw ImapException.createNo(NO_VIEW_MEMORY_TEXT);
            }
            command.resynchronizeClient(folder);
            selected = folder;
        } finally {
            if (selected == null) {
                modSequences.endSelection();
            }
        }
        selectedName = command.folderName;
        return isReadOnly ? "READ-ONLY" : "READ-WRITE";
    }

    private void closeBeforeSelection() throws IOException {
        if (selected != null && offersModSequences()) {
            connection.writeLine("* OK [CLOSED] The previous folder is closed");
        }
        selected = null;
        modSequences.endSelection();
    }

    private boolean offersModSequences() {
        return !context.runtime().getKeyedClient().isUpgradePending();
    }

    private void recordExpunge(String commandName) {
        context.events()
                .recordEvent(
                        MailEvent.Kind.EXPUNGE,
                        connection.getClientAddress(),
                        "",
                        List.of(requireAccount().mailbox()),
                        commandName + " in " + selectedName);
    }

    private String runMessageCommand(String name, boolean usesUids, CommandReader reader) throws IOException {
        SelectedFolder folder = requireSelected();
        if (name.equals("EXPUNGE") && !folder.isReadOnly) {
            recordExpunge(name);
        }
        try {
            return dispatchMessageCommand(folder, name, usesUids, reader);
        } finally {
            folder.discardLastReply();
        }
    }

    private String dispatchMessageCommand(SelectedFolder folder, String name, boolean usesUids, CommandReader reader)
            throws IOException {
        switch (name) {
            case "SEARCH" -> new SearchCommand(context, connection, folder, reader).writeResult(usesUids);
            case "SORT" -> new SortCommand(context, connection, folder, reader, usesUids).writeSortedMessages();
            case "THREAD" -> new SortCommand(context, connection, folder, reader, usesUids).writeThreads();
            case "FETCH" -> {
                String responseCode = new FetchCommand(context.runtime().getBodyReader(), connection, folder)
                        .fetchMessages(reader, usesUids);
                if (!usesUids && !folder.wasCurrentAtLastReply) {
                    synchronizeAfterCommand(false);
                }
                return responseCode;
            }
            default -> {
                folder.wasCurrentAtLastReply = false;
                String responseCode =
                        new MessageCommands(connection, folder, requireAccount(), usesUids).runCommand(name, reader);
                if (!folder.wasCurrentAtLastReply || !folder.unreportedExpunges.isEmpty()) {
                    synchronizeAfterCommand(usesUids || !name.equals("STORE"));
                }
                return responseCode;
            }
        }
        return folder.unreportedExpunges.isEmpty() ? "" : "EXPUNGEISSUED";
    }

    private void runIdle() throws IOException {
        requireAccount();
        connection.writeLine("+ Idling");
        CompletableFuture<?> change = CompletableFuture.completedFuture(null);
        LongSupplier nanoClock = connection.resources.nanoClock;
        long keepaliveNanos = nanoClock.getAsLong() + AlignedTimers.alignDelay(KEEPALIVE_INTERVAL.toNanos());
        try {
            do {
                if (change.isDone()) {
                    change = watchSelection();
                    updateViewLease();
                }
                modSequences.writePendingReport();
                if (nanoClock.getAsLong() - keepaliveNanos >= 0) {
                    keepaliveNanos = nanoClock.getAsLong() + AlignedTimers.alignDelay(KEEPALIVE_INTERVAL.toNanos());
                    connection.writeLine("* OK Still idling");
                }
            } while (!connection.awaitInput(change, keepaliveNanos - nanoClock.getAsLong()));
        } finally {
            change.cancel(false);
        }
        if (!connection.readLine(ImapConnection.MAX_COMMAND_BYTES).strip().equalsIgnoreCase("DONE")) {
            throw ImapException.createBad("Expected DONE");
        }
    }

    /** Reports the changes of the selected folder. The result completes when it may have further ones. */
    private CompletableFuture<?> watchSelection() throws IOException {
        if (!synchronizeIfAvailable(true)) {
            return new CompletableFuture<>().orTimeout(IDLE_RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
        return selected == null
                ? new CompletableFuture<>()
                : selected.client.awaitChange(selected.folderId, selected.state);
    }

    private void synchronizeSelected(boolean mayExpunge) throws IOException {
        if (selected != null) {
            selected.synchronize(mayExpunge);
        }
    }

    /** Returns false if the mailbox is unavailable, which must not fail a command that has taken effect. */
    private boolean synchronizeIfAvailable(boolean mayExpunge) throws IOException {
        try {
            synchronizeSelected(mayExpunge);
            return true;
        } catch (CompletionException failure) {
            rethrowIfDefect(failure);
            return false;
        }
    }

    /** The command has its result, so the loss of the selected folder ends the session only after the tagged reply. */
    private void synchronizeAfterCommand(boolean mayExpunge) throws IOException {
        try {
            synchronizeIfAvailable(mayExpunge);
        } catch (IOException failure) {
            if (!(failure.getCause() instanceof MailboxException)) {
                throw failure;
            }
            selectionFailure = failure;
        }
    }

    private String listCapabilities() {
        String capabilities = CAPABILITIES + (offersModSequences() ? " CONDSTORE QRESYNC" : "") + " APPENDLIMIT="
                + context.settings().maxMessageSizeBytes();
        return login != null
                ? capabilities
                : capabilities
                        + (context.tlsContext().get() != null && !connection.isEncrypted() ? " STARTTLS" : "")
                        + (connection.isConfidential()
                                ? " AUTH="
                                        + String.join(
                                                " AUTH=",
                                                context.settings()
                                                        .loginMethods()
                                                        .listMechanisms())
                                : " LOGINDISABLED");
    }

    private SslContext requireTlsContext() {
        SslContext tlsContext = context.tlsContext().get();
        if (tlsContext == null || connection.isEncrypted()) {
            throw ImapException.createBad("TLS is already active, or no certificate is configured");
        }
        return tlsContext;
    }

    private UserDirectory.Account requireAccount() {
        if (login == null) {
            throw ImapException.createBad("The command is unknown or needs authentication");
        }
        return login.getAccount();
    }

    private MailboxClient createClient() {
        return new MailboxClient(
                new SessionKeyedClient(context.runtime().getKeyedClient(), connection),
                requireAccount().mailbox());
    }

    private SelectedFolder requireSelected() {
        if (selected == null) {
            throw ImapException.createBad("No folder is selected");
        }
        return selected;
    }

    static void rethrowIfDefect(RuntimeException failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof UnavailableException
                || cause instanceof IOException
                || cause instanceof UncheckedIOException)) {
            throw failure;
        }
    }

    private static String describeStatus(MailboxReply.Status status) {
        return switch (status) {
            case NO_SUCH_FOLDER, FOLDER_RENAMED -> "[NONEXISTENT] The folder does not exist";
            case NO_SUCH_TARGET -> "[TRYCREATE] The target folder does not exist";
            case FOLDER_EXISTS -> "[ALREADYEXISTS] The folder exists";
            case FOLDER_NOT_EMPTY -> "[INUSE] Another session added messages to the folder";
            case PERMANENT_FOLDER -> "[CANNOT] INBOX and Junk always exist";
            case LIMIT_EXCEEDED ->
                "[LIMIT] The limits are %d folders, %d characters per name and %d keywords per folder"
                        .formatted(Folders.MAX_FOLDER_COUNT, Folders.MAX_NAME_LENGTH, Keywords.MAX_COUNT);
            case UID_VALIDITY_CHANGED -> "The UIDVALIDITY has changed; select the folder again";
            case OVER_QUOTA -> "[OVERQUOTA] The mailbox would exceed its quota";
            case MESSAGE_EXPUNGED -> "[EXPUNGEISSUED] Another session expunged some of the messages";
            case COPY_ABORTED -> "[UNAVAILABLE] The COPY stalled";
            case OK, NO_SUCH_COPY, TRANSFER_UNFINISHED, UNSUPPORTED, PREVIOUS_MESSAGE_MISSING, UNRECOGNIZED ->
                "[SERVERBUG] The mailbox answered with status=" + status;
        };
    }
}

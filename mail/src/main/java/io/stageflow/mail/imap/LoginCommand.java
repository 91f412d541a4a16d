package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.control.admission.FairLifoQueue;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * One LOGIN or AUTHENTICATE PLAIN. Overload ends it with BYE, because many clients ask for another password after any
 * NO.
 */
final class LoginCommand {
    /** Exceeds the timeout of a request to the directory, which has a response of its own. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final ImapContext context;
    private final ImapConnection connection;
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    private final Runnable onStandingQueue;
    private long startNanos;

    LoginCommand(ImapContext context, ImapConnection connection, Runnable onStandingQueue) {
        this.onStandingQueue = onStandingQueue;
        this.context = context;
        this.connection = connection;
    }

    ActiveLogin authenticateUser(String name, CommandReader reader) throws IOException {
        if (!connection.isConfidential()) {
            throw ImapException.createNo("[PRIVACYREQUIRED] A password needs TLS; use STARTTLS");
        }
        List<String> credentials = name.equals("LOGIN")
                ? List.of(reader.readText(UTF_8), reader.readText(UTF_8))
                : readPlainCredentials(reader);
        reader.expectEnd();
        startNanos = connection.resources.nanoClock.getAsLong();
        try {
            return logIn(credentials.get(0), credentials.get(1));
        } catch (CancellationException _) {
            cancellation.complete(null);
            throw new IOException(ImapSession.OVERLOAD_TEXT);
        }
    }

    private ActiveLogin logIn(String userName, String password) throws IOException {
        UserDirectory directory = context.directory();
        // All login names of an account share its limits. As a local part, its id is not converted like a domain.
        String accountName = context.loginThrottle()
                .runLookup(connection.getClientAddress(), () -> awaitDirectory(() -> directory.findAccountId(userName)))
                .map(id -> id + "@")
                .orElse(userName);
        // The throttle's permits are free again before the account's partition must answer.
        CompletableFuture<UserDirectory.Account> pendingAccount = context.loginThrottle()
                .runAttempt(
                        connection.getClientAddress(),
                        accountName,
                        () -> awaitDirectory(() -> directory.startLogin(userName, password, cancellation)))
                .orElseThrow(() -> {
                    recordLogin(userName, "Wrong user name or password");
                    return ImapException.createNo("[AUTHENTICATIONFAILED] Wrong user name or password");
                });
        UserDirectory.Account account = awaitDirectory(() -> pendingAccount);
        recordLogin(userName, "Logged in");
        connection.assignOwner(account.mailbox());
        return new ActiveLogin(
                account,
                ActiveLogin.LEASE_DURATION,
                connection.getScheduler(),
                previous -> directory.confirmLogin(userName, password, previous),
                connection::terminateSession);
    }

    /** Throws {@link CancellationException} if the client has left, the timeout has passed or the queue is full. */
    private <T> T awaitDirectory(Supplier<CompletableFuture<T>> request) {
        // The login may have waited for the throttle's permits.
        if (connection.isAbandoned(startNanos, TIMEOUT)) {
            throw new CancellationException();
        }
        CompletableFuture<T> result = request.get();
        if (!connection.awaitResult(result, startNanos, FairLifoQueue.BURST_WAIT)) {
            onStandingQueue.run();
        }
        if (!connection.awaitResult(result, startNanos, TIMEOUT)) {
            throw new CancellationException();
        }
        try {
            return result.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RejectedExecutionException
                    ? new CancellationException()
                    : new UnavailableException("the user directory is unavailable");
        }
    }

    private void recordLogin(String userName, String result) {
        context.events()
                .recordEvent(
                        MailEvent.Kind.LOGIN,
                        connection.getClientAddress(),
                        "",
                        List.of(MailEvent.truncateField(userName)),
                        result);
    }

    private List<String> readPlainCredentials(CommandReader reader) throws IOException {
        if (!reader.readMechanism().equalsIgnoreCase("PLAIN")) {
            throw ImapException.createNo("The only mechanism is PLAIN");
        }
        if (reader.peekCharacter() == '\n') {
            connection.writeLine(reader.getEmptyChallenge());
            reader.readNextLine();
        }
        String[] fields;
        try {
            fields = new String(Base64.getDecoder().decode(reader.readString().getBytes(ISO_8859_1)), UTF_8)
                    .split("\0", -1);
        } catch (IllegalArgumentException _) {
            throw ImapException.createBad("Authentication was cancelled, or the response is not base64");
        }
        if (fields.length != 3 || !(fields[0].isEmpty() || fields[0].equalsIgnoreCase(fields[1]))) {
            throw ImapException.createNo(
                    "[AUTHORIZATIONFAILED] Expected a user name and a password, and no other identity");
        }
        return List.of(fields[1], fields[2]);
    }
}

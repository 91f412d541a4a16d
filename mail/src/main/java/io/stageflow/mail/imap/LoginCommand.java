package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.control.admission.FairLifoQueue;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.TokenVerifier;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.events.MailEvent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One LOGIN or AUTHENTICATE. Overload ends it with BYE, because many clients ask for another password after any NO. */
final class LoginCommand {
    /** Exceeds the timeout of a request to the directory, which has a response of its own. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    private static final Logger LOGGER = LoggerFactory.getLogger(LoginCommand.class);

    /** {@code confirmation} renews the {@link ActiveLogin}. */
    private record Identity(
            String userName, Account account, Function<Account, CompletableFuture<Optional<Account>>> confirmation) {}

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
        LoginMethods methods = context.settings().loginMethods();
        Credentials credentials = name.equals("LOGIN")
                ? Credentials.readLogin(reader, methods)
                : Credentials.readSasl(reader, connection, methods);
        reader.expectEnd();
        startNanos = connection.resources.nanoClock.getAsLong();
        try {
            Identity identity = switch (credentials) {
                case Credentials.Password password -> checkPassword(password.userName(), password.password());
                case Credentials.BearerToken bearer -> checkToken(bearer, reader);
            };
            if (credentials.ownerName().isEmpty() || isSameName(credentials.ownerName(), identity.userName())) {
                recordLogin(identity.userName(), "Logged in");
            } else {
                identity = actAsOwner(identity, credentials.ownerName());
            }
            connection.assignOwner(identity.account().mailbox());
            return new ActiveLogin(
                    identity.account(),
                    ActiveLogin.LEASE_DURATION,
                    connection.getScheduler(),
                    identity.confirmation(),
                    connection::terminateSession);
        } catch (CancellationException _) {
            cancellation.complete(null);
            throw new IOException(ImapSession.OVERLOAD_TEXT);
        }
    }

    private static boolean isSameName(String left, String right) {
        return UserDirectory.normalizeUserName(left).equals(UserDirectory.normalizeUserName(right));
    }

    private Identity checkPassword(String userName, String password) {
        UserDirectory directory = context.directory();
        // All login names of an account share its limits. As a local part, its id is not converted like a domain.
        String accountName = context.loginThrottle()
                .runLookup(connection.getClientAddress(), () -> awaitDirectory(() -> directory.findAccountId(userName)))
                .map(id -> id + "@")
                .orElse(userName);
        // The throttle's permits are free again before the account's partition must answer.
        CompletableFuture<Account> pendingAccount = context.loginThrottle()
                .runAttempt(
                        connection.getClientAddress(),
                        accountName,
                        () -> awaitDirectory(() -> directory.startLogin(userName, password, cancellation)))
                .orElseThrow(() -> {
                    recordLogin(userName, "Wrong user name or password");
                    return ImapException.createNo("[AUTHENTICATIONFAILED] Wrong user name or password");
                });
        return new Identity(
                userName,
                awaitDirectory(() -> pendingAccount),
                previous -> directory.confirmLogin(userName, password, previous));
    }

    /** A refusal counts toward no limit, because tokens cannot be guessed, and clients often send an expired one. */
    private Identity checkToken(Credentials.BearerToken bearer, CommandReader reader) throws IOException {
        UserDirectory directory = context.directory();
        TokenVerifier verifier =
                Objects.requireNonNull(context.settings().loginMethods().tokenVerifier());
        // It holds no permit of the client's address, or a slow issuer would delay that address's password logins.
        Optional<TokenVerifier.Token> verified = verifier.verifyToken(bearer.token());
        Optional<Account> account = verified.flatMap(
                token -> awaitDirectory(() -> directory.findAccount(token.userName(), /* includesDisabled= */ false)));
        if (verified.isEmpty() || account.isEmpty()) {
            recordLogin(verified.map(TokenVerifier.Token::userName).orElse(bearer.ownerName()), "Invalid token");
            // RFC 7628 3.2.2: the client answers the error before it gets the result.
            connection.writeLine(reader.formatChallenge(
                    Base64.getEncoder().encodeToString("{\"status\":\"invalid_token\"}".getBytes(UTF_8))));
            reader.readNextLine();
            throw ImapException.createNo("[AUTHENTICATIONFAILED] The token is invalid, or its user has no mailbox");
        }
        TokenVerifier.Token token = verified.get();
        return new Identity(
                token.userName(),
                account.get(),
                previous -> directory
                        .findAccount(token.userName(), /* includesDisabled= */ false)
                        .thenApply(
                                found -> found.filter(current -> current.check().equals(previous.check())
                                        && Instant.now().isBefore(token.expiry()))));
    }

    /** The session lasts while the login of {@code master} does, and {@code ownerName} has the same mailbox. */
    private Identity actAsOwner(Identity master, String ownerName) {
        UserDirectory directory = context.directory();
        if (!context.settings().loginMethods().isMasterUser(master.userName())) {
            recordLogin(master.userName(), "Not a master user");
            throw ImapException.createNo("[AUTHORIZATIONFAILED] Only a master user can act as another user");
        }
        Account owner = awaitDirectory(() -> directory.findAccount(ownerName, /* includesDisabled= */ true))
                .orElseThrow(() -> ImapException.createNo("[AUTHORIZATIONFAILED] There is no such user"));
        String masterName = UserDirectory.normalizeUserName(master.userName());
        recordLogin(ownerName, "Logged in by the master user " + masterName);
        // The event log drops logins beyond its rate.
        LOGGER.warn(
                "masterUser={} has logged in as user={} from clientAddress={}",
                masterName,
                UserDirectory.normalizeUserName(ownerName),
                connection.getClientAddress().getHostAddress());
        AtomicReference<Account> masterAccount = new AtomicReference<>(master.account());
        return new Identity(
                ownerName,
                owner,
                _ -> master.confirmation()
                        .apply(Objects.requireNonNull(masterAccount.get()))
                        .thenCompose(confirmed -> {
                            if (confirmed.isEmpty()
                                    || !confirmed
                                            .get()
                                            .mailbox()
                                            .equals(master.account().mailbox())) {
                                return CompletableFuture.completedFuture(Optional.empty());
                            }
                            masterAccount.set(confirmed.get());
                            return directory.findAccount(ownerName, /* includesDisabled= */ true);
                        }));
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
}

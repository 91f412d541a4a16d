package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.sieve.Extensions;
import io.stageflow.mail.sieve.Script;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The command loop of a ManageSieve connection (RFC 5804). It has the connections, admission, logins and string syntax
 * of IMAP. Its thread owns it.
 */
final class ManageSieveSession implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManageSieveSession.class);

    private final ImapContext context;
    private final ImapConnection connection;
    private final boolean canSend;
    private @Nullable ActiveLogin login;
    private boolean hasLoggedIn;
    private boolean isLoggedOut;

    ManageSieveSession(ImapContext context, ImapConnection connection) {
        this.context = context;
        this.connection = connection;
        this.canSend = context.settings().protocol() == ImapSettings.Protocol.MANAGE_SIEVE_WITH_SMARTHOST;
    }

    @Override
    public void run() {
        try {
            if (connection.awaitAdmission(connection.resources.admission.sessions)) {
                writeCapabilities();
                connection.writeLine("OK \"Stageflow is ready\"");
                runCommands();
            } else {
                writeResponse("BYE " + ImapSession.OVERLOAD_TEXT);
            }
            connection.flushOutput();
        } catch (IOException | RejectedExecutionException failure) {
            LOGGER.debug("A ManageSieve connection failed: {}", failure.getMessage());
        } catch (RuntimeException defect) {
            LOGGER.error("A ManageSieve session ended with an exception", defect);
        } finally {
            closeLogin();
            connection.releaseMemory();
            connection.closeChannel();
        }
    }

    private void runCommands() throws IOException {
        connection.setDeadline(ImapSession.LOGIN_TIMEOUT);
        try {
            while (!isLoggedOut) {
                if (login != null) {
                    connection.setDeadline(ImapSession.IDLE_TIMEOUT);
                }
                runCommand(new ManageSieveReader(connection));
                connection.releaseMemory();
                TimeSlice.yieldIfExpired();
            }
        } catch (IOException failure) {
            connection.releaseMemory();
            writeResponse("BYE " + failure.getMessage());
        }
    }

    private void runCommand(ManageSieveReader reader) throws IOException {
        if (context.runtime().getSource().isCpuStarved()) {
            throw new IOException(ImapSession.STARVED_TEXT);
        }
        try {
            reader.checkLength();
            dispatchCommand(reader.readKeyword(), reader);
        } catch (ImapException rejection) {
            writeResponse(String.valueOf(rejection.getMessage()));
        } catch (MailboxException _) {
            writeResponse("NO [UNAVAILABLE] Scripts can be stored once all nodes are upgraded");
        } catch (CompletionException | UnavailableException failure) {
            ImapSession.rethrowIfDefect(failure);
            writeResponse("NO [UNAVAILABLE] A server that this command needs did not answer; try again later");
        }
        reader.skipRemainder();
    }

    private void dispatchCommand(String name, ManageSieveReader reader) throws IOException {
        if (login != null && !name.equals("LOGOUT")) {
            if (!connection.awaitAdmission(connection.resources.admission.commands)) {
                throw ImapException.createNo(ImapSession.OVERLOAD_TEXT);
            }
            connection.resources.admission.commands.recordStart();
        }
        connection.resources.admission.load.recordOperation();
        String responseCode = "";
        switch (name) {
            case "CAPABILITY" -> writeCapabilities();
            case "NOOP" -> {
                if (reader.peekCharacter() != '\n') {
                    responseCode = "(TAG " + ManageSieveSyntax.formatString(reader.readText(UTF_8)) + ") ";
                }
            }
            case "LOGOUT" -> isLoggedOut = true;
            case "STARTTLS" -> startTls();
            case "AUTHENTICATE" -> {
                if (login != null) {
                    throw ImapException.createNo("The session is already authenticated");
                }
                login = new LoginCommand(context, connection, () -> {}).authenticateUser(name, reader);
                if (!hasLoggedIn) {
                    hasLoggedIn = true;
                    connection.resources.admission.sessions.recordStart();
                }
            }
            case "UNAUTHENTICATE" -> {
                requireMailbox();
                closeLogin();
                connection.assignOwner(null);
                connection.setDeadline(ImapSession.LOGIN_TIMEOUT);
            }
            default -> {
                MailboxClient client = new MailboxClient(
                        new SessionKeyedClient(context.runtime().getKeyedClient(), connection), requireMailbox());
                new ScriptCommands(connection, new FilterClient(client), reader, canSend).runCommand(name);
            }
        }
        connection.writeBytes(("OK " + responseCode + "\"" + name + " completed\"\r\n").getBytes(UTF_8));
    }

    private void startTls() throws IOException {
        SslContext tlsContext = context.tlsContext().get();
        if (tlsContext == null || connection.isEncrypted() || login != null) {
            throw ImapException.createNo(
                    "TLS is already active, the user has logged in, or no certificate is configured");
        }
        connection.writeLine("OK \"Begin TLS negotiation\"");
        connection.startTls(tlsContext, /* isImplicit= */ false);
        writeCapabilities();
    }

    private void writeCapabilities() throws IOException {
        connection.writeLine("\"IMPLEMENTATION\" \"Stageflow\"");
        connection.writeLine("\"SIEVE\" \"" + String.join(" ", Extensions.listNames(canSend)) + "\"");
        connection.writeLine("\"MAXREDIRECTS\" \"" + (canSend ? Script.MAX_REDIRECT_COUNT : 0) + "\"");
        connection.writeLine("\"SASL\" \""
                + (connection.isConfidential()
                        ? String.join(" ", context.settings().loginMethods().listMechanisms())
                        : "")
                + "\"");
        if (login == null && context.tlsContext().get() != null && !connection.isEncrypted()) {
            connection.writeLine("\"STARTTLS\"");
        }
        connection.writeLine("\"UNAUTHENTICATE\"");
        connection.writeLine("\"VERSION\" \"1.0\"");
    }

    private void writeResponse(String imapResponse) throws IOException {
        connection.writeBytes(ManageSieveSyntax.convertResponse(imapResponse).getBytes(UTF_8));
    }

    private String requireMailbox() {
        if (login == null) {
            throw ImapException.createNo("The command is unknown or needs authentication");
        }
        return login.getAccount().mailbox();
    }

    private void closeLogin() {
        if (login != null) {
            login.close();
            login = null;
        }
    }
}

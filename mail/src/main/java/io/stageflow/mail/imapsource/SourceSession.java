package io.stageflow.mail.imapsource;

import io.stageflow.mail.maildir.ImportSource.RejectedException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.eclipse.angus.mail.iap.Argument;
import org.eclipse.angus.mail.iap.ProtocolException;
import org.eclipse.angus.mail.iap.Response;
import org.eclipse.angus.mail.imap.protocol.IMAPResponse;
import org.eclipse.angus.mail.imap.protocol.MailboxInfo;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands on the source. The command after a lost connection opens another, because Dovecot disconnects at a
 * message that it cannot read. After a timeout or a failed login, all commands fail at once.
 */
final class SourceSession implements AutoCloseable {
    interface ResponseHandler {
        void handleResponse(IMAPResponse response) throws IOException, ProtocolException;
    }

    private final ImapAccount account;
    private @Nullable SourceProtocol protocol;
    private @Nullable IOException permanentFailure;
    private @Nullable String examinedName;

    SourceSession(ImapAccount account) {
        this.account = account;
    }

    boolean hasCapability(String name) throws IOException {
        return getProtocol().hasCapability(name);
    }

    boolean isExamined(String name) {
        return name.equals(examinedName);
    }

    MailboxInfo examineFolder(String name) throws IOException {
        examinedName = null;
        List<Response> responses = new ArrayList<>();
        runCommand("EXAMINE", new Argument().writeString(name), responses::add);
        MailboxInfo folder;
        try {
            folder = new MailboxInfo(responses.toArray(Response[]::new));
        } catch (ProtocolException failure) {
            throw new IOException("the response to EXAMINE is malformed", failure);
        }
        if (folder.total < 0 || folder.uidvalidity < 1 || folder.uidnext < 1 || folder.uidNotSticky) {
            throw new IOException("the response to EXAMINE lacks EXISTS, UIDVALIDITY or UIDNEXT, or has UIDNOTSTICKY");
        }
        examinedName = name;
        return folder;
    }

    /**
     * Passes each untagged response to {@code handler}, and fails unless the command ends with OK. The library's own
     * method would hold all responses in memory, and skip one that it cannot parse.
     */
    void runCommand(String command, @Nullable Argument arguments, ResponseHandler handler) throws IOException {
        SourceProtocol connection = getProtocol();
        IMAPResponse response;
        try {
            String tag = connection.writeCommand(command, arguments);
            for (response = connection.readResponse();
                    !tag.equals(response.getTag());
                    response = connection.readResponse()) {
                if (response.isBYE() || !response.isUnTagged()) {
                    throw new ProtocolException(response);
                }
                handler.handleResponse(response);
            }
        } catch (IOException | ProtocolException | IndexOutOfBoundsException | DateTimeException failure) {
            close();
            IOException error = new IOException(getVerb(command) + " failed: " + describeFailure(failure), failure);
            if (failure instanceof SocketTimeoutException) {
                permanentFailure = error;
            }
            throw error;
        }
        if (!response.isOK()) {
            throw new RejectedException(getVerb(command) + " was rejected: " + escapeText(response.getRest()));
        }
    }

    private SourceProtocol getProtocol() throws IOException {
        if (protocol == null && permanentFailure == null) {
            try {
                protocol = SourceProtocol.openConnection(account);
            } catch (IOException | ProtocolException failure) {
                permanentFailure = new IOException(
                        "cannot log in as %s: %s".formatted(account, describeFailure(failure)), failure);
            }
        }
        if (permanentFailure != null) {
            throw permanentFailure;
        }
        return Objects.requireNonNull(protocol);
    }

    private static String getVerb(String command) {
        return command.replaceFirst(" [^A-Z].*", "");
    }

    private static String describeFailure(Exception failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        return escapeText(cause instanceof ProtocolException ? String.valueOf(cause.getMessage()) : cause.toString());
    }

    /** The server's text must not control the operator's terminal. */
    static String escapeText(String text) {
        return text.replaceAll("[^ -~]", "?");
    }

    @Override
    public void close() {
        if (protocol != null) {
            protocol.disconnect();
        }
        protocol = null;
        examinedName = null;
    }
}

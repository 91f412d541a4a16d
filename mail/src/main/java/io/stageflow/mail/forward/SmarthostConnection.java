package io.stageflow.mail.forward;

import static java.nio.charset.StandardCharsets.US_ASCII;

import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.URLName;
import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import org.eclipse.angus.mail.smtp.SMTPSendFailedException;
import org.eclipse.angus.mail.smtp.SMTPTransport;

/**
 * An SMTP connection that sends messages byte for byte, which {@code Transport.sendMessage} would parse first. Methods
 * block.
 */
final class SmarthostConnection extends SMTPTransport {
    private static final String CONNECT_TIMEOUT_MILLIS = "10000";

    /** Shorter than a claim, so that a slow smarthost rarely gets a message from two nodes. */
    private static final String TIMEOUT_MILLIS = "45000";

    /** This reply concerns the settings, not the message (RFC 4954 section 6, RFC 3207 section 4). */
    private static final int LOGIN_OR_TLS_REQUIRED = 530;

    private SmarthostConnection(Session session) {
        super(session, new URLName("smtp", null, -1, null, null, null));
    }

    static SmarthostConnection openConnection(Smarthost smarthost) throws MessagingException {
        Properties properties = new Properties();
        properties.setProperty("mail.smtp.localhost", smarthost.heloName());
        properties.setProperty("mail.smtp.connectiontimeout", CONNECT_TIMEOUT_MILLIS);
        properties.setProperty("mail.smtp.timeout", TIMEOUT_MILLIS);
        properties.setProperty("mail.smtp.writetimeout", TIMEOUT_MILLIS);
        properties.setProperty("mail.smtp.quitwait", "false");
        properties.setProperty("mail.mime.allowutf8", "true");
        properties.put("mail.smtp.ssl.socketFactory", smarthost.tlsSockets());
        properties.setProperty("mail.smtp.socketFactory.fallback", "false");
        properties.setProperty("mail.smtp.ssl.checkserveridentity", "true");
        properties.setProperty("mail.smtp.ssl.enable", String.valueOf(smarthost.tls() == Smarthost.Tls.IMPLICIT));
        properties.setProperty(
                "mail.smtp.starttls.required", String.valueOf(smarthost.tls() == Smarthost.Tls.STARTTLS));
        SmarthostConnection connection = new SmarthostConnection(Session.getInstance(properties));
        boolean logsIn = !smarthost.userName().isEmpty();
        connection.connect(
                smarthost.address().getHostString(),
                smarthost.address().getPort(),
                logsIn ? smarthost.userName() : null,
                logsIn ? smarthost.password() : null);
        return connection;
    }

    /**
     * Returns the code of the reply that accepts or refuses the message. After an exception, the caller closes the
     * connection, so that a partial message never ends.
     */
    synchronized int sendContent(String reversePath, String recipient, InputStream content)
            throws MessagingException, IOException {
        boolean needsUtf8 = !US_ASCII.newEncoder().canEncode(reversePath + recipient);
        int code = simpleCommand("MAIL FROM:<" + reversePath + ">"
                + (supportsExtension("8BITMIME") ? " BODY=8BITMIME" : "") + (needsUtf8 ? " SMTPUTF8" : ""));
        if (isPositive(code)) {
            code = simpleCommand("RCPT TO:<" + recipient + ">");
        }
        if (isPositive(code)) {
            try {
                content.transferTo(data());
                finishData();
                return getLastReturnCode();
            } catch (SMTPSendFailedException refusal) {
                code = refusal.getReturnCode();
            }
        }
        if (code < 0) {
            throw new MessagingException("the smarthost has closed the connection");
        }
        if (code == LOGIN_OR_TLS_REQUIRED) {
            throw new MessagingException(getLastServerResponse().strip());
        }
        return code;
    }

    /** Ends the transaction of a refused message. */
    void resetTransaction() throws MessagingException {
        issueCommand("RSET", 250);
    }

    static boolean isPositive(int code) {
        return code / 100 == 2;
    }
}

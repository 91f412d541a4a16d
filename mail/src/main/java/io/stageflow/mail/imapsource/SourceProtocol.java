package io.stageflow.mail.imapsource;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Properties;
import org.eclipse.angus.mail.iap.Argument;
import org.eclipse.angus.mail.iap.ProtocolException;
import org.eclipse.angus.mail.imap.protocol.IMAPProtocol;
import org.eclipse.angus.mail.imap.protocol.IMAPResponse;
import org.eclipse.angus.mail.util.MailLogger;

/** One authenticated connection of Angus Mail. */
final class SourceProtocol extends IMAPProtocol {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    /** A server may rebuild the index of a large folder before it answers. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

    private static final int IMAP_PORT = 143;
    private static final int IMAPS_PORT = 993;

    private SourceProtocol(String host, int port, Properties properties, boolean usesImplicitTls)
            throws IOException, ProtocolException {
        super("imap", host, port, properties, usesImplicitTls, new MailLogger(SourceProtocol.class, "", false, null));
    }

    static SourceProtocol openConnection(ImapAccount account) throws IOException, ProtocolException {
        URI url = ImapAccount.parseUrl(account.url());
        boolean usesImplicitTls = url.getScheme().equals("imaps");
        int defaultPort = usesImplicitTls ? IMAPS_PORT : IMAP_PORT;
        var protocol = new SourceProtocol(
                url.getHost().replaceAll("[\\[\\]]", ""),
                url.getPort() < 0 ? defaultPort : url.getPort(),
                createProperties(account),
                usesImplicitTls);
        try {
            protocol.authenticateUser(account);
            return protocol;
        } catch (ProtocolException | RuntimeException failure) {
            protocol.disconnect();
            throw failure;
        }
    }

    private static Properties createProperties(ImapAccount account) throws IOException {
        Properties properties = new Properties();
        properties.setProperty("mail.imap.connectiontimeout", String.valueOf(CONNECT_TIMEOUT.toMillis()));
        properties.setProperty("mail.imap.timeout", String.valueOf(READ_TIMEOUT.toMillis()));
        properties.setProperty("mail.imap.ssl.checkserveridentity", "true");
        // By default, a certificate that the authorities do not cover is tried again with Java's trust store.
        properties.setProperty("mail.imap.socketFactory.fallback", "false");
        if (!account.authorities().isEmpty()) {
            var context = (JdkSslContext) SslContextBuilder.forClient()
                    .trustManager(new ByteArrayInputStream(account.authorities().getBytes(UTF_8)))
                    .sslProvider(SslProvider.JDK)
                    .build();
            properties.put("mail.imap.ssl.socketFactory", context.context().getSocketFactory());
        }
        return properties;
    }

    private void authenticateUser(ImapAccount account) throws ProtocolException {
        if (isAuthenticated()) {
            throw new ProtocolException("the greeting is PREAUTH, so the session may be another user's");
        }
        if (!isSSL()
                && !(getInetAddress().isLoopbackAddress()
                        && account.authorities().isEmpty())) {
            if (!hasCapability("STARTTLS")) {
                throw new ProtocolException("the server does not offer STARTTLS, so the password was not sent");
            }
            startTLS();
            capability();
        }
        if (!account.masterUser().isEmpty()) {
            authplain(account.login(), account.masterUser(), account.password());
        } else if (hasCapability("AUTH=PLAIN")) {
            authplain(null, account.login(), account.password());
        } else if (hasCapability("LOGINDISABLED")) {
            throw new ProtocolException("the server permits neither LOGIN nor AUTH=PLAIN on this connection");
        } else {
            simpleCommand(
                    "LOGIN", new Argument().writeString(account.login(), UTF_8).writeString(account.password(), UTF_8));
        }
        capability();
    }

    /** Leaves FETCH responses unparsed, because the library drops the time zone of a date. */
    @Override
    public IMAPResponse readResponse() throws IOException, ProtocolException {
        return new IMAPResponse(this);
    }
}

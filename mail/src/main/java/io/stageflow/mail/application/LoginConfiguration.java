package io.stageflow.mail.application;

import io.netty.util.NetUtil;
import io.stageflow.mail.directory.TokenVerifier;
import io.stageflow.mail.imap.LoginMethods;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;

/** Reads the {@code oauth.*} settings and {@code imap.master_users}. */
final class LoginConfiguration {
    private LoginConfiguration() {}

    static LoginMethods readSettings(Settings settings) {
        TokenVerifier verifier = settings.find("oauth.jwks_url", LoginConfiguration::parseKeySetUrl)
                .map(url -> new TokenVerifier(new TokenVerifier.Options(
                        url,
                        settings.requireString("oauth.issuer"),
                        settings.requireString("oauth.audience"),
                        settings.requireString("oauth.user_claim"),
                        settings.find("oauth.scope", scope -> scope).orElse(""))))
                .orElse(null);
        return new LoginMethods(verifier, settings.getList("imap.master_users", LoginConfiguration::parseUserName));
    }

    /** Whoever can change the keys in transit can open every mailbox. */
    private static URL parseKeySetUrl(String text) throws IOException {
        URI uri = URI.create(text);
        InetAddress address =
                uri.getHost() == null ? null : NetUtil.createInetAddressFromIpAddressString(uri.getHost());
        if (!("https".equalsIgnoreCase(uri.getScheme()) && uri.getHost() != null)
                && !("http".equalsIgnoreCase(uri.getScheme()) && address != null && address.isLoopbackAddress())) {
            throw new IllegalArgumentException("expected an https URL, or an http URL with a loopback address");
        }
        return uri.toURL();
    }

    private static String parseUserName(String name) {
        if (!name.matches("[^@*\\s]+@[^@*\\s]+")) {
            throw new IllegalArgumentException("expected login names such as support@example.org, without an asterisk");
        }
        return name;
    }
}

package io.stageflow.server.http;

import io.stageflow.server.config.Settings;
import io.stageflow.server.node.NodeSettings;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.NodeCredentials;
import io.stageflow.server.tls.ReloadingKeyManager;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The address of an {@link HttpFrontEnd}, its TLS context, and the bearer token that its clients must send. */
public record HttpListener(
        InetSocketAddress address,
        @Nullable SSLContext tlsContext,
        @Nullable Supplier<String> token) {
    /**
     * Reads {@code PREFIX.listen} and {@code PREFIX.token_file}. On a node with credentials, the listener uses HTTPS
     * with the node's certificate, and the token is required.
     */
    public static HttpListener readSettings(Settings settings, NodeSettings nodeSettings, String prefix) {
        Supplier<NodeCredentials> credentials = nodeSettings.credentials();
        String tokenKey = prefix + ".token_file";
        if (credentials != null) {
            settings.requireString(tokenKey);
        }
        return new HttpListener(
                settings.require(
                        prefix + ".listen", NodeSettings.createProtectedAddressParser(settings, credentials != null)),
                credentials == null ? null : ReloadingKeyManager.createServerContext(credentials),
                settings.findReloadable(tokenKey, value -> BearerToken.readFile(settings.resolvePath(value)))
                        .orElse(null));
    }

    boolean isAuthorized(String authorizationHeader) {
        return token == null || BearerToken.matchesHeader(token.get(), authorizationHeader);
    }
}

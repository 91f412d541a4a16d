package io.stageflow.server.tls;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the current node certificate in each handshake, because an {@code HttpsServer} cannot replace its context.
 */
public final class ReloadingKeyManager extends X509ExtendedKeyManager {
    private final Supplier<NodeCredentials> credentials;

    private ReloadingKeyManager(Supplier<NodeCredentials> credentials) {
        this.credentials = credentials;
    }

    public static SSLContext createServerContext(Supplier<NodeCredentials> credentials) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {new ReloadingKeyManager(credentials)}, null, null);
            return context;
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the JDK cannot create a TLS context", failure);
        }
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return keyType.equals(credentials.get().getKey().getAlgorithm()) ? "node" : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return credentials.get().getChain();
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return credentials.get().getKey();
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }
}

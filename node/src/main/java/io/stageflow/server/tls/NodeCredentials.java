package io.stageflow.server.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stageflow.cluster.transport.TransportConfig;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.UserError;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * The content of a credentials directory: the cluster's authority, one node's certificate and key, and the admin token.
 */
public final class NodeCredentials {
    private static final String AUTHORITY_FILE = "ca.pem";
    private static final String AUTHORITY_KEY_FILE = "ca.key";
    private static final String CERTIFICATE_FILE = "node.pem";
    private static final String KEY_FILE = "node.key";
    private static final String TOKEN_FILE = BearerToken.ADMIN_FILE_NAME;

    private final Path directory;
    private final X509Certificate[] authorities;
    private final X509Certificate[] chain;
    private final PrivateKey key;
    private final String adminToken;
    private final TransportConfig.Tls transportTls;

    public NodeCredentials(Path directory) throws IOException {
        this.directory = directory;
        authorities = Certificates.readCertificates(directory.resolve(AUTHORITY_FILE));
        chain = Certificates.readCertificates(directory.resolve(CERTIFICATE_FILE));
        key = Certificates.readMatchingKey(directory.resolve(KEY_FILE), chain[0]);
        if (Stream.of(chain).noneMatch(this::isSignedByAuthority)) {
            throw new IOException("no authority in file=%s has signed file=%s"
                    .formatted(directory.resolve(AUTHORITY_FILE), directory.resolve(CERTIFICATE_FILE)));
        }
        adminToken = readToken(directory);
        transportTls = new TransportConfig.Tls(
                SslContextBuilder.forServer(key, chain)
                        .trustManager(authorities)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols("TLSv1.3")
                        .sslProvider(SslProvider.OPENSSL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(key, chain)
                        .trustManager(authorities)
                        .protocols("TLSv1.3")
                        .sslProvider(SslProvider.OPENSSL)
                        .build());
    }

    /**
     * Writes the credentials directory {@code authorityDirectory/host}. Creates the authority and the token if they are
     * absent.
     */
    public static Path issueCredentials(Path authorityDirectory, String host) throws IOException {
        if (!host.matches("[A-Za-z0-9:][A-Za-z0-9.:-]*")) {
            throw new UserError("host=%s is not a host name or an IP address".formatted(host));
        }
        Path directory = PrivateFiles.createDirectories(authorityDirectory.resolve(host));
        if (!Files.exists(authorityDirectory.resolve(AUTHORITY_FILE))) {
            Certificates.createAuthority(
                    authorityDirectory.resolve(AUTHORITY_FILE), authorityDirectory.resolve(AUTHORITY_KEY_FILE));
        }
        if (!Files.exists(authorityDirectory.resolve(TOKEN_FILE))) {
            PrivateFiles.writeString(authorityDirectory.resolve(TOKEN_FILE), UUID.randomUUID() + "\n");
        }
        Certificates.createNodeCertificate(
                host,
                Certificates.readKey(authorityDirectory.resolve(AUTHORITY_KEY_FILE)),
                directory.resolve(CERTIFICATE_FILE),
                directory.resolve(KEY_FILE));
        for (String name : List.of(AUTHORITY_FILE, TOKEN_FILE)) {
            PrivateFiles.writeString(directory.resolve(name), Files.readString(authorityDirectory.resolve(name)));
        }
        return directory;
    }

    public static String readToken(Path directory) throws IOException {
        return BearerToken.readFile(directory.resolve(TOKEN_FILE));
    }

    /** Returns a context for HTTPS clients that trusts only the authority in {@code directory}. */
    public static SSLContext createClientContext(Path directory) throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .trustManager(Certificates.readCertificates(directory.resolve(AUTHORITY_FILE)))
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context();
    }

    public String getAdminToken() {
        return adminToken;
    }

    /** Returns a value that changes with the admin token. It authorizes nothing. */
    public long computeTokenDigest() {
        return UUID.nameUUIDFromBytes(adminToken.getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }

    /** Returns the node's certificate for {@link #decodeTrustedCertificate}. */
    public static String encodeCertificate(Path directory) throws IOException, CertificateException {
        return Base64.getEncoder()
                .encodeToString(Certificates.readCertificates(directory.resolve(CERTIFICATE_FILE))[0].getEncoded());
    }

    /** Returns empty if no authority of the cluster has signed the certificate. */
    public Optional<X509Certificate> decodeTrustedCertificate(String encodedCertificate) throws CertificateException {
        return Optional.of((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(Base64.getDecoder().decode(encodedCertificate))))
                .filter(this::isSignedByAuthority);
    }

    private boolean isSignedByAuthority(X509Certificate certificate) {
        return Stream.of(authorities).anyMatch(authority -> Certificates.isSignedBy(certificate, authority));
    }

    /** Whether the {@code Authorization} header has the token that the directory holds now. */
    public boolean matchesTokenFile(String header) {
        return BearerToken.matchesFile(directory.resolve(TOKEN_FILE), header);
    }

    public TransportConfig.Tls getTransportTls() {
        return transportTls;
    }

    /** Returns when the node's certificate or the newest authority expires, whichever is earlier. */
    public Instant getExpiryTime() {
        Function<X509Certificate, Instant> getExpiry =
                certificate -> certificate.getNotAfter().toInstant();
        return Collections.min(List.of(
                getExpiry.apply(chain[0]),
                Collections.max(Stream.of(authorities).map(getExpiry).toList())));
    }

    X509Certificate[] getChain() {
        return chain.clone();
    }

    PrivateKey getKey() {
        return key;
    }
}

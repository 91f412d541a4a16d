package io.stageflow.server.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.NetUtil;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.config.PrivateFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** Creates P-256 keys and certificates as PEM files. */
public final class Certificates {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    /** A certificate is valid from this long before it is issued. */
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private static final String AUTHORITY_NAME = "CN=Stageflow cluster authority";
    private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1");

    private Certificates() {}

    /** Writes a self-signed certificate for {@code localhost} and {@code 127.0.0.1}. */
    public static void createLoopbackCertificate(Path certificateFile, Path keyFile) throws IOException {
        createCertificate("CN=localhost", LOOPBACK_HOSTS, null, certificateFile, keyFile);
    }

    public static X509Certificate[] readCertificates(Path file) throws IOException {
        try (InputStream stream =
                new ByteArrayInputStream(readCertificateText(file).getBytes(ISO_8859_1))) {
            X509Certificate[] certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(stream)
                    .toArray(X509Certificate[]::new);
            if (certificates.length == 0) {
                throw new IOException(file + " holds no certificate");
            }
            return certificates;
        } catch (GeneralSecurityException failure) {
            throw new IOException(file + " is not a PEM certificate: " + failure.getMessage(), failure);
        }
    }

    /** Returns the content of {@code file} without its keys and parameters, which CertificateFactory rejects. */
    public static String readCertificateText(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1)
                .replaceAll("(?s)-----BEGIN ([A-Z0-9 ]*(?:KEY|PARAMETERS))-----.*?-----END \\1-----", "");
    }

    /** Adds the series with the label {@code certificate=certificateName} to the expiry gauge. */
    public static void registerExpiryGauge(Metrics metrics, String certificateName, Supplier<Instant> expiryTime) {
        metrics.registerGauge(
                "certificate_expiry_timestamp_seconds",
                "When a certificate expires",
                () -> (double) expiryTime.get().getEpochSecond(),
                "certificate",
                certificateName);
    }

    static void createAuthority(Path certificateFile, Path keyFile) throws IOException {
        createCertificate(AUTHORITY_NAME, List.of(), null, certificateFile, keyFile);
    }

    /** Writes a certificate for {@code host}, and for loopback, through which commands on that host reach the node. */
    static void createNodeCertificate(String host, PrivateKey authorityKey, Path certificateFile, Path keyFile)
            throws IOException {
        List<String> hosts = Stream.concat(Stream.of(host), LOOPBACK_HOSTS.stream())
                .distinct()
                .toList();
        createCertificate("CN=Stageflow node", hosts, authorityKey, certificateFile, keyFile);
    }

    /** Reads the key in {@code file}, and fails unless it is that of {@code certificate}. */
    public static PrivateKey readMatchingKey(Path file, X509Certificate certificate) throws IOException {
        PrivateKey key = readKey(file);
        String mismatch = "file=%s is not the key of the certificate with serial=%x"
                .formatted(file, certificate.getSerialNumber());
        try {
            Signature signature = Signature.getInstance(
                    switch (key) {
                        case RSAKey _ -> "SHA256withRSA";
                        case ECKey _ -> "SHA256withECDSA";
                        default -> key.getAlgorithm();
                    });
            signature.initSign(key);
            byte[] proof = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(proof)) {
                throw new IOException(mismatch);
            }
        } catch (GeneralSecurityException failure) {
            throw new IOException(mismatch, failure);
        }
        return key;
    }

    /** Returns when {@code stageflow certificates} issued {@code certificate}, in whole seconds. */
    public static Instant getIssueTime(X509Certificate certificate) {
        return certificate.getNotBefore().toInstant().plus(CLOCK_SKEW_ALLOWANCE);
    }

    /** Whether {@code authority} has signed {@code certificate}. */
    static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static PrivateKey readKey(Path file) throws IOException {
        // PEMParser fails at an object of an unknown type, such as DH parameters.
        String text = Files.readString(file, ISO_8859_1);
        Matcher start = Pattern.compile("-----BEGIN [A-Z ]*PRIVATE KEY").matcher(text);
        try (PEMParser parser = new PEMParser(new StringReader(start.find() ? text.substring(start.start()) : ""))) {
            Object object = parser.readObject();
            if ((object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object) instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
            throw new IOException(file + " does not hold an unencrypted private key");
        }
    }

    /**
     * Without {@code authorityKey} the certificate is self-signed; without {@code hosts} it is that of an authority.
     */
    private static void createCertificate(
            String subject, List<String> hosts, @Nullable PrivateKey authorityKey, Path certificateFile, Path keyFile)
            throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keyPair = generator.generateKeyPair();
            Instant start = Instant.now().minus(CLOCK_SKEW_ALLOWANCE);
            var builder = new JcaX509v3CertificateBuilder(
                    new X500Name(authorityKey == null ? subject : AUTHORITY_NAME),
                    new BigInteger(127, new SecureRandom()),
                    Date.from(start),
                    Date.from(start.plus(VALIDITY)),
                    new X500Name(subject),
                    keyPair.getPublic());
            if (hosts.isEmpty()) {
                builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
            } else {
                builder.addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(
                                hosts.stream().map(Certificates::createName).toArray(GeneralName[]::new)));
            }
            writePem(keyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null));
            writePem(
                    certificateFile,
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA")
                            .build(authorityKey == null ? keyPair.getPrivate() : authorityKey)));
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IllegalStateException("the JDK cannot create a P-256 certificate", exception);
        }
    }

    private static GeneralName createName(String host) {
        return new GeneralName(
                NetUtil.createByteArrayFromIpAddressString(host) == null ? GeneralName.dNSName : GeneralName.iPAddress,
                host);
    }

    private static void writePem(Path file, Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        PrivateFiles.writeString(file, text.toString());
    }
}

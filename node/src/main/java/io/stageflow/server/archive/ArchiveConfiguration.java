package io.stageflow.server.archive;

import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.archive.BlobStore;
import io.stageflow.server.config.Settings;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;

/** Reads the settings {@code archive.*}. It sends no request. */
public final class ArchiveConfiguration {
    private static final String URL_KEY = "archive.url";
    private static final String ACCESS_KEY_ID_KEY = "archive.access_key_id";
    private static final String SECRET_KEY = "archive.secret_access_key";
    private static final Pattern S3_URL =
            Pattern.compile("s3://([a-z0-9][a-z0-9._-]*)((?:/[^/]+)*)/?", Pattern.CASE_INSENSITIVE);
    private static final Pattern FILE_URL = Pattern.compile("file://(/.*)", Pattern.CASE_INSENSITIVE);

    private ArchiveConfiguration() {}

    /** Returns nothing without {@code archive.url}. */
    public static Optional<ArchiveSettings> readSettings(Settings settings) {
        Optional<BlobStore> store = settings.find(URL_KEY, url -> createStore(settings, url));
        if (store.isEmpty() && settings.listKeys("archive.").stream().anyMatch(key -> !key.equals(URL_KEY))) {
            throw settings.createError(URL_KEY, "the other archive settings need this one");
        }
        return store.map(present -> new ArchiveSettings(
                present,
                settings.find("archive.after", Settings::parseDuration).orElse(ArchiveSettings.DEFAULT_MIN_AGE),
                !settings.find("archive.keep_copies", Settings::parseBoolean).orElse(false)));
    }

    private static BlobStore createStore(Settings settings, String url) {
        Matcher file = FILE_URL.matcher(url);
        if (file.matches()) {
            return new FileBlobStore(Path.of(file.group(1)).normalize());
        }
        Matcher s3 = S3_URL.matcher(url);
        if (!s3.matches()) {
            throw new IllegalArgumentException("expected s3://BUCKET/PREFIX or file:///PATH");
        }
        return S3Settings.createStore(settings, s3.group(1), (s3.group(2) + "/").substring(1));
    }

    /** A class of its own, so that a node without a bucket loads nothing of the SDK. */
    private static final class S3Settings {
        static BlobStore createStore(Settings settings, String bucket, String prefix) {
            return new S3BlobStore(
                    bucket,
                    prefix,
                    settings.find("archive.endpoint", S3Settings::parseEndpoint).orElse(null),
                    settings.find("archive.region", region -> region)
                            .or(() -> Optional.ofNullable(System.getenv("AWS_REGION")))
                            .orElse("us-east-1"),
                    createCredentialsProvider(settings));
        }

        private static URI parseEndpoint(String value) {
            URI endpoint = URI.create(value);
            if (endpoint.getHost() == null
                    || !String.valueOf(endpoint.getScheme()).matches("(?i)https?")) {
                throw new IllegalArgumentException("expected https://HOST[:PORT] or http://HOST[:PORT]");
            }
            return endpoint;
        }

        private static AwsCredentialsProvider createCredentialsProvider(Settings settings) {
            Optional<String> keyId = settings.find(ACCESS_KEY_ID_KEY, value -> value);
            Optional<String> secret = settings.find(SECRET_KEY, value -> value);
            if (keyId.isPresent() || secret.isPresent()) {
                return StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        settings.requireString(ACCESS_KEY_ID_KEY), settings.requireString(SECRET_KEY)));
            }
            if (settings.find("archive.instance_role", Settings::parseBoolean).orElse(false)) {
                return DefaultCredentialsProvider.builder().build();
            }
            AwsCredentialsProvider provider = AwsCredentialsProviderChain.of(
                    EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
            try {
                provider.resolveCredentials();
            } catch (SdkException _) {
                throw settings.createError(
                        ACCESS_KEY_ID_KEY,
                        "the bucket needs credentials: set this key and %s, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS profile, or archive.instance_role"
                                .formatted(SECRET_KEY));
            }
            return provider;
        }
    }
}

package io.stageflow.server.archive;

import io.stageflow.cluster.archive.ArchiveException;
import io.stageflow.cluster.archive.ArchiveException.Reason;
import io.stageflow.cluster.archive.BlobStore;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects below one prefix of a bucket, through the AWS SDK. */
public final class S3BlobStore implements BlobStore {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);

    /** A client waits for a range. */
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(10);

    private static final int RANGE_NOT_SATISFIABLE = 416;

    private interface Request<T> {
        T sendRequest() throws IOException;
    }

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /**
     * @param prefix empty, or a path that ends with {@code /}
     * @param endpoint null for Amazon's
     */
    public S3BlobStore(
            String bucket, String prefix, @Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
        // HttpURLConnection otherwise keeps five idle connections, and parallel reads would each open another.
        System.getProperties().putIfAbsent("http.maxConnections", "64");
        this.bucket = bucket;
        this.prefix = prefix;
        client = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(CONNECTION_TIMEOUT)
                        .socketTimeout(SOCKET_TIMEOUT))
                .overrideConfiguration(configuration ->
                        configuration.apiCallTimeout(CALL_TIMEOUT).retryStrategy(retries -> retries.maxAttempts(2)))
                .endpointOverride(endpoint)
                .forcePathStyle(endpoint != null)
                // Signing in chunks copies the whole object.
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .region(Region.of(region))
                .credentialsProvider(credentials)
                // Objects have checksums of their own, and many servers lack the SDK's.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .build();
    }

    @Override
    public void putBlob(String name, ByteBuffer content) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(
                        content.array(), content.arrayOffset() + content.position(), content.remaining()),
                content.remaining(),
                "application/octet-stream");
        String versionId = runRequest(
                        name,
                        () -> client.putObject(request -> request.bucket(bucket).key(prefix + name), body))
                .versionId();
        if (versionId != null && !versionId.equals("null")) {
            String problem = "bucket=" + bucket + " has versioning, which would keep erased records; suspend it";
            try {
                client.deleteObject(
                        request -> request.bucket(bucket).key(prefix + name).versionId(versionId));
            } catch (SdkException failure) {
                throw new ArchiveException(Reason.BUCKET_VERSIONED, problem, failure);
            }
            throw new ArchiveException(Reason.BUCKET_VERSIONED, problem, null);
        }
    }

    @Override
    public Optional<byte[]> getBlob(String name) throws IOException {
        return runRequest(name, () -> readObject(name, null, CALL_TIMEOUT));
    }

    @Override
    public Optional<byte[]> getRange(String name, int offset, int sizeBytes) throws IOException {
        return runRequest(
                name, () -> readObject(name, "bytes=" + offset + "-" + (offset + sizeBytes - 1), RANGE_TIMEOUT));
    }

    private Optional<byte[]> readObject(String name, @Nullable String range, Duration timeout) throws IOException {
        try {
            return Optional.of(client.getObject(
                    request -> request.bucket(bucket)
                            .key(prefix + name)
                            .range(range)
                            .overrideConfiguration(configuration -> configuration.apiCallTimeout(timeout)),
                    (response, content) -> {
                        // A short response is a failure of the connection, and must not look like a damaged object.
                        byte[] bytes = new byte[Math.toIntExact(response.contentLength())];
                        new DataInputStream(content).readFully(bytes);
                        return bytes;
                    }));
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        } catch (S3Exception failure) {
            if (failure.statusCode() == RANGE_NOT_SATISFIABLE) {
                return Optional.of(new byte[0]);
            }
            throw failure;
        }
    }

    @Override
    public List<String> listBlobs(String directory) throws IOException {
        String path = prefix + directory;
        return runRequest(
                directory,
                () -> client
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(path))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(path.length()))
                        .toList());
    }

    @Override
    public void deleteBlob(String name) throws IOException {
        runRequest(
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    private <T> T runRequest(String name, Request<T> request) throws IOException {
        try {
            return request.sendRequest();
        } catch (SdkException | UncheckedIOException failure) {
            Reason reason = switch (failure) {
                case NoSuchBucketException _ -> Reason.WRONG_STORE;
                case S3Exception refusal
                when refusal.statusCode() == 401 || refusal.statusCode() == 403 -> Reason.ACCESS_DENIED;
                default -> Reason.STORE_UNAVAILABLE;
            };
            throw new ArchiveException(
                    reason, "s3://%s/%s%s: %s".formatted(bucket, prefix, name, failure.getMessage()), failure);
        }
    }
}

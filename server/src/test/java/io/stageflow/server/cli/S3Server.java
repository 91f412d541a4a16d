package io.stageflow.server.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** An S3 server on the loopback interface, with one bucket. A test is skipped unless the program is on the PATH. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "mail";
    static final String SECRET = "archive-secret";

    private static final String ACCESS_KEY_ID = "archive";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    enum Kind {
        MINIO,
        SEAWEEDFS
    }

    final S3Client client;

    private final int port = Ports.findFreePort();
    private final Process process;

    S3Server(Kind kind, Path directory) throws IOException, InterruptedException {
        Path dataDirectory = Files.createDirectories(directory.resolve("s3-data"));
        Path logFile = directory.resolve("s3.log");
        ProcessBuilder builder = new ProcessBuilder(
                        kind == Kind.MINIO ? createMinioCommand(dataDirectory) : createSeaweedCommand(dataDirectory))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment()
                .putAll(Map.of(
                        "HOME", directory.toString(),
                        "MINIO_UPDATE", "off",
                        "MINIO_BROWSER", "off",
                        "MINIO_ROOT_USER", ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD", SECRET,
                        "AWS_ACCESS_KEY_ID", ACCESS_KEY_ID,
                        "AWS_SECRET_ACCESS_KEY", SECRET));
        process = builder.start();
        client = S3Client.builder()
                .endpointOverride(getEndpoint())
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY_ID, SECRET)))
                .build();
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (!tryCreateBucket()) {
            if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                close();
                throw new AssertionError(kind + " did not start: " + Files.readString(logFile));
            }
            Thread.sleep(200);
        }
    }

    /** Returns the lines of a node's configuration. */
    String formatSettings(String bucket, String secret) {
        return """
                archive.url = s3://%s/some/prefix
                archive.endpoint = %s
                archive.access_key_id = %s
                archive.secret_access_key = %s
                """.formatted(bucket, getEndpoint(), ACCESS_KEY_ID, secret);
    }

    List<String> listKeys(String suffix) {
        return client.listObjectsV2(request -> request.bucket(BUCKET)).contents().stream()
                .map(object -> object.key())
                .filter(key -> key.endsWith(suffix))
                .toList();
    }

    void stopServer() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        stopServer();
        client.close();
    }

    private URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + port);
    }

    private boolean tryCreateBucket() {
        try {
            client.createBucket(request -> request.bucket(BUCKET));
            return true;
        } catch (SdkException _) {
            return false;
        }
    }

    private List<String> createMinioCommand(Path dataDirectory) {
        return List.of(findProgram("minio"), "server", "--address", "127.0.0.1:" + port, dataDirectory.toString());
    }

    private List<String> createSeaweedCommand(Path dataDirectory) {
        List<String> command = new ArrayList<>(List.of(
                findProgram("weed"),
                "server",
                "-dir=" + dataDirectory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=64",
                "-s3",
                "-s3.port=" + port,
                "-s3.port.iceberg=0"));
        for (String name : List.of(
                "master.port",
                "master.port.grpc",
                "volume.port",
                "volume.port.grpc",
                "filer.port",
                "filer.port.grpc",
                "s3.port.grpc")) {
            command.add("-" + name + "=" + Ports.findFreePort());
        }
        return command;
    }

    private static String findProgram(String name) {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(":"))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), name + " is not on the PATH");
        return program.orElseThrow().toString();
    }
}

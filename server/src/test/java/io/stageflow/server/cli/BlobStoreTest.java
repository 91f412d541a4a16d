package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.archive.ArchiveException.Reason;
import io.stageflow.cluster.archive.BlobStore;
import io.stageflow.server.archive.ArchiveConfiguration;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** Checks each object store, as a node's settings create it. */
@Timeout(300)
class BlobStoreTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void storesObjectsInABucketAndNamesItsFailures(S3Server.Kind kind) throws Exception {
        try (S3Server server = new S3Server(kind, directory)) {
            BlobStore store = createStore(server.formatSettings(S3Server.BUCKET, S3Server.SECRET));
            checkContract(store);
            assertThat(server.listKeys("")).containsExactlyInAnyOrder("some/prefix/a/1/y", "some/prefix/a/10/z");

            assertFailure(createStore(server.formatSettings(S3Server.BUCKET, "wrong")), Reason.ACCESS_DENIED);
            assertFailure(createStore(server.formatSettings("absent", S3Server.SECRET)), Reason.WRONG_STORE);

            server.client.putBucketVersioning(request -> request.bucket(S3Server.BUCKET)
                    .versioningConfiguration(versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
            assertThatThrownBy(() -> store.putBlob("b", ByteBuffer.allocate(1)))
                    .hasFieldOrPropertyWithValue("reason", Reason.BUCKET_VERSIONED);
            assertThat(store.getBlob("b")).isEmpty();

            server.stopServer();
            assertFailure(store, Reason.STORE_UNAVAILABLE);
        }
    }

    @Test
    void storesObjectsInADirectoryThatMustExist() throws Exception {
        Path root = directory.resolve("old mail");
        BlobStore store = createStore("archive.url = file://" + root);
        assertFailure(store, Reason.WRONG_STORE);

        Files.createDirectory(root);

        checkContract(store);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "archive.url = /var/archive | expected s3://BUCKET/PREFIX or file:///PATH",
                "archive.url = file://archive | expected s3://BUCKET/PREFIX or file:///PATH",
                "archive.after = 1d | the other archive settings need this one",
                "archive.url = s3://mail;archive.endpoint = 127.0.0.1 | expected https://HOST",
                "archive.url = s3://mail;archive.endpoint = http://127.0.0.1:1;archive.access_key_id = a | archive.secret_access_key"
            })
    void namesAWrongSetting(String lines, String expectedMessage) {
        assertThatThrownBy(() -> createStore(lines.replace(';', '\n')))
                .isInstanceOf(UserError.class)
                .hasMessageContaining(expectedMessage);
    }

    private static void checkContract(BlobStore store) throws IOException {
        byte[] content = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(content);
        assertThat(store.listBlobs("a/")).isEmpty();
        store.putBlob("a/1/x", ByteBuffer.wrap(content));
        store.putBlob("a/1/y", ByteBuffer.wrap(content, 0, 10));
        store.putBlob("a/10/z", ByteBuffer.wrap(content, 0, 1));

        assertThat(store.getBlob("a/1/x")).contains(content);
        assertThat(store.getRange("a/1/x", 5, 100)).contains(Arrays.copyOfRange(content, 5, 105));
        assertThat(store.getRange("a/1/y", 5, 100)).contains(Arrays.copyOfRange(content, 5, 10));
        assertThat(store.getRange("a/1/y", 50, 100)).contains(new byte[0]);
        assertThat(store.listBlobs("a/1/")).containsExactlyInAnyOrder("x", "y");
        assertThat(store.listBlobs("a/")).containsExactlyInAnyOrder("1/x", "1/y", "10/z");

        store.deleteBlob("a/1/x");
        store.deleteBlob("a/1/x");

        assertThat(store.getBlob("a/1/x")).isEmpty();
        assertThat(store.getRange("a/1/x", 0, 1)).isEmpty();
        assertThat(store.listBlobs("a/1/")).containsExactly("y");
    }

    private static void assertFailure(BlobStore store, Reason expectedReason) {
        assertThatThrownBy(() -> store.getBlob("a/1/y")).hasFieldOrPropertyWithValue("reason", expectedReason);
    }

    private BlobStore createStore(String lines) throws IOException {
        return ArchiveConfiguration.readSettings(
                        Settings.readFile(Files.writeString(directory.resolve("node.conf"), lines)))
                .orElseThrow()
                .store();
    }
}

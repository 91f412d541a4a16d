package io.stageflow.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCredentialsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"node.key, is not the key", "node.pem, is not the key", "ca.pem, no authority"})
    void refusesAFileOfOtherCredentials(String fileName, String expectedCause) throws IOException {
        Path credentials = NodeCredentials.issueCredentials(directory.resolve("a"), "host");
        Path other = NodeCredentials.issueCredentials(directory.resolve("b"), "host");
        Files.writeString(credentials.resolve(fileName), Files.readString(other.resolve(fileName)));

        assertThatThrownBy(() -> new NodeCredentials(credentials)).hasMessageContaining(expectedCause);
    }

    @Test
    void skipsOtherObjectsInAKeyFile() throws IOException {
        Path key = NodeCredentials.issueCredentials(directory, "host").resolve("node.key");
        Files.writeString(
                key,
                "-----BEGIN DH PARAMETERS-----\nMAYCARcCAQI=\n-----END DH PARAMETERS-----\n" + Files.readString(key));

        assertThat(new NodeCredentials(key.getParent()).getChain()).hasSize(1);
    }

    @Test
    void acceptsEitherAuthorityDuringARotation() throws IOException {
        Path credentials = NodeCredentials.issueCredentials(directory.resolve("a"), "host");
        Path other = NodeCredentials.issueCredentials(directory.resolve("b"), "host");
        Files.writeString(
                credentials.resolve("ca.pem"),
                Files.readString(other.resolve("ca.pem")) + Files.readString(credentials.resolve("ca.pem")));

        assertThat(new NodeCredentials(credentials).getChain()).hasSize(1);
    }
}

package io.stageflow.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
    @TempDir
    Path directory;

    @Test
    void readsTextCopiedFromAWebPage() throws IOException {
        assertThat(readSettings("\uFEFFCluster_ID\u00A0=\u00A0mail\r\n").requireString("cluster_id"))
                .isEqualTo("mail");
    }

    @Test
    void namesUtf16WithoutAByteOrderMark() {
        assertThatThrownBy(() -> readSettings("a\0=\0b\0")).hasMessageContaining("UTF-16");
    }

    @Test
    void rejectsTrailingCommentsAndQuotes() {
        assertThatThrownBy(() -> readSettings("data_directory = /data  # SSD"))
                .hasMessageContainingAll("data_directory", "own line");
        assertThatThrownBy(() -> readSettings("data_directory = \"/data\""))
                .hasMessageContainingAll("data_directory", "without quotes");
    }

    @Test
    void keepsQuotesAndNumberSignsInSecrets() throws IOException {
        assertThat(readSettings("password = 'a #b'").requireString("password")).isEqualTo("'a #b'");
    }

    private Settings readSettings(String text) throws IOException {
        return Settings.readFile(Files.writeString(directory.resolve("node.conf"), text));
    }
}

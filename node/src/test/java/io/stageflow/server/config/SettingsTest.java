package io.stageflow.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(cn=a \\28b\\29)",
                "cn=a\\,b",
                "cn=a\\=b",
                "C:\\temp",
                "a\\u0041",
                "a\\\nnext = b",
                "a\\",
                "a\u00A0b",
                "a\uFEFFb"
            })
    void rejectsAValueThatWouldChange(String value) {
        assertThatThrownBy(() -> readSettings("filter = " + value)).hasMessageContaining("filter = ");
    }

    @Test
    void namesTheKeyOfASecretButNotItsValue() {
        assertThatThrownBy(() -> readSettings("password = hunter\\2"))
                .hasMessageContainingAll("password", "backslash")
                .hasMessageNotContaining("hunter");
    }

    @Test
    void continuesAListAndNoComment() throws IOException {
        Settings settings = readSettings("# C:\\\nnames: a, \\\r\n  b,\u00A0c\n");
        assertThat(settings.getList("names", name -> name)).containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\\b\\", "a,\\", "\\\\", "=a:b#!", ":a", "a\u00A0b\tc"})
    void readsAValueAsItWasFormatted(String value) throws IOException {
        Settings settings = readSettings(SettingsSyntax.formatLine("password", value) + "next = 1");
        assertThat(settings.requireString("password")).isEqualTo(value);
        assertThat(settings.requireString("next")).isEqualTo("1");
    }

    private Settings readSettings(String text) throws IOException {
        return Settings.readFile(Files.writeString(directory.resolve("node.conf"), text));
    }
}

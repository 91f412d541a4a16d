package io.stageflow.mail.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import io.stageflow.mail.smtp.EdgeSettings;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiverConfigurationTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "smtp.blocklists = a.test=127.0.0.2,127.0.0.3",
                "smtp.blocklist_resolvers = 53",
                "smtp.relay_authserv_id = mx.example.com;",
                "smtp.relay_authserv_id = mx1.example.com, mx2.example.com"
            })
    void refusesAValueThatWouldHaveNoEffect(String line) {
        assertThatThrownBy(() -> readSettings(line)).hasMessageContaining(line.substring(0, line.indexOf('=')));
    }

    @Test
    void readsResolversWithAndWithoutAPort() throws IOException {
        assertThat(readSettings("smtp.blocklist_resolvers = ::1, [::1]:5353, [::1], 127.0.0.1, 127.0.0.1:5353")
                        .blocklists()
                        .resolverAddresses())
                .map(NetUtil::toSocketAddressString)
                .containsExactly("[::1]:53", "[::1]:5353", "[::1]:53", "127.0.0.1:53", "127.0.0.1:5353");
    }

    private EdgeSettings readSettings(String line) throws IOException {
        return ReceiverConfiguration.readEdgeSettings(
                Settings.readFile(Files.writeString(directory.resolve("node.conf"), line)));
    }
}

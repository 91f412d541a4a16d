package io.stageflow.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.transport.proto.TransportHandshake;
import java.net.ProtocolException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProtocolVersionsTest {
    private final ProtocolVersions current = new ProtocolVersions(5, 5);

    @Test
    void adjacentReleasesAgreeOnTheOlderVersion() throws ProtocolException {
        ProtocolVersions next = new ProtocolVersions(5, 6);
        assertThat(current.negotiateVersion(next.createHandshake().build())).isEqualTo(5);
        assertThat(next.negotiateVersion(current.createHandshake().build())).isEqualTo(5);
        assertThat(next.negotiateVersion(next.createHandshake().build())).isEqualTo(6);
    }

    @Test
    void speaksTheEarlierVersionOnlyIfTheDirectoryAcceptsIt() throws ProtocolException {
        PeerDirectory peers = new PeerDirectory(null, Map.of(), Map.of(), /* acceptsEarlierReleases= */ false);
        TransportHandshake earlierHandshake =
                new ProtocolVersions(5, 5).createHandshake().build();

        assertThatThrownBy(() -> ProtocolVersions.selectVersions(peers).negotiateVersion(earlierHandshake))
                .hasMessageContaining("protocolVersion=5 to 5, and this node 6 to 6");
        assertThat(ProtocolVersions.selectVersions(peers.withEarlierReleases()).negotiateVersion(earlierHandshake))
                .isEqualTo(5);
    }

    @Test
    void refusesAPeerWithoutACommonVersion() {
        assertThatThrownBy(() -> current.negotiateVersion(
                        new ProtocolVersions(6, 7).createHandshake().build()))
                .hasMessageContaining("protocolVersion=6 to 7");
        assertThatThrownBy(() -> current.negotiateVersion(
                        TransportHandshake.newBuilder().setProtocolVersion(4).build()))
                .hasMessageContaining("protocolVersion=4 to 4");
    }
}

package io.stageflow.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.cluster.io.ChecksummedFile;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.membership.proto.NodeIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The node and the cluster that own a data directory, with a committed map of that cluster. Every method blocks. */
final class IdentityFile {
    /** Text without a map. Nodes of that version needed no explicit creation, so their cluster exists. */
    static final int TEXT_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 2;
    private static final Pattern TEXT_FORMAT = Pattern.compile("(node_id=([0-9]{1,7}) of cluster_id=(.*))\n(.*)\n");

    /** A map without a checksum that accompanied the text format. Peers supply a newer one. */
    private static final String UNCHECKED_MAP_PATH = "joined-map";

    private final ChecksummedFile file;

    IdentityFile(Disk disk) {
        this.file = new ChecksummedFile(disk, "", "identity");
    }

    /** Returns null if the file is missing or damaged. */
    @Nullable
    NodeIdentity readIdentity() throws IOException {
        ByteBuffer payload = file.readPayload();
        if (payload == null) {
            return parseText(UTF_8.decode(file.readRawBytes()));
        }
        NodeIdentity identity = NodeIdentity.parseFrom(payload);
        if (identity.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalArgumentException("%s has formatVersion=%d, but this release reads at most %d"
                    .formatted(file.name(), identity.getFormatVersion(), FORMAT_VERSION));
        }
        return identity;
    }

    void writeIdentity(String clusterId, int nodeId, ClusterMap map) throws IOException {
        file.writePayload(NodeIdentity.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setClusterId(clusterId)
                .setNodeId(nodeId)
                .setMap(MapCodec.encodeMap(map))
                .build()
                .toByteArray());
        file.disk().deleteFile(UNCHECKED_MAP_PATH);
    }

    private static @Nullable NodeIdentity parseText(CharSequence text) {
        Matcher matcher = TEXT_FORMAT.matcher(text);
        return matcher.matches()
                        && matcher.group(4)
                                .equals(String.valueOf(matcher.group(1).hashCode()))
                ? NodeIdentity.newBuilder()
                        .setFormatVersion(TEXT_FORMAT_VERSION)
                        .setNodeId(Integer.parseInt(matcher.group(2)))
                        .setClusterId(matcher.group(3))
                        .build()
                : null;
    }
}

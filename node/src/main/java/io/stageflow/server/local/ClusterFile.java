package io.stageflow.server.local;

import io.stageflow.server.config.Json;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}, on which outside tools depend. */
public record ClusterFile(String domain, long mailboxCount, String imapPassword, List<Node> nodes) {
    /** One node process; the addresses are {@code host:port}. */
    public record Node(
            int id,
            long pid,
            String smtp,
            String imap,
            String http,
            String dataDir,
            @Nullable String lmtp,
            @Nullable String managesieve) {}

    static Path getPath(Path directory) {
        return directory.resolve("cluster.json");
    }

    public static ClusterFile readFile(Path directory) {
        if (!Files.exists(getPath(directory))) {
            throw new UserError(
                    getPath(directory) + " does not exist; create the cluster with `stageflow cluster start`");
        }
        return Json.MAPPER.readValue(getPath(directory), ClusterFile.class);
    }

    void writeFile(Path directory) throws IOException {
        PrivateFiles.writeString(getPath(directory), Json.MAPPER.writeValueAsString(this) + "\n");
    }
}

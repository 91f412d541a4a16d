package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A user file with quotas, which replaces the synthetic directory. All users have {@code password}. */
record UserFile(int userCount, String password) {
    /** Writes the file, and returns the node settings that select it. */
    List<String> writeFile(Path directory) throws IOException {
        String hash = Commands.runCommand(List.of("openssl", "passwd", "-6", "-salt", "bench", password))
                .strip();
        Stream<CharSequence> lines = IntStream.range(0, userCount)
                .mapToObj(index -> "user user" + index + "@" + HostLauncher.DOMAIN + " " + hash + " 15G");
        Path file = Files.write(directory.resolve("users.txt"), lines.toList());
        return List.of(
                "directory.type=file",
                "directory.file=" + file,
                "directory.domains=" + HostLauncher.DOMAIN,
                "directory.postmaster=user0@" + HostLauncher.DOMAIN);
    }

    ClusterFile applyTo(ClusterFile cluster) {
        return new ClusterFile(cluster.domain(), userCount, password, cluster.nodes());
    }
}

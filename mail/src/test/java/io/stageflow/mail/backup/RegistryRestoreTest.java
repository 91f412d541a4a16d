package io.stageflow.mail.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.DetachedMailboxes;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegisterImages;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistryRestoreTest {
    @Test
    void restoresMoreAccountsThanTheHeapHolds(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx48m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RestoreProcess.class.getName(),
                        directory.resolve("registry").toString(),
                        "300000")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .endsWith("registerCount=300000 renameCount=30\n")
                .hasLineCount(31)
                .contains("user0000002@example.org may be the user user0000001@example.org");
    }

    /** Per 10,000 accounts, one is renamed to a new address, and one to the address of another account. */
    static final class RestoreProcess implements StoredMailClient.Channel {
        private long registerCount;
        private long renameCount;

        public static void main(String[] arguments) throws IOException {
            Path file = Path.of(arguments[0]);
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
                for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                    RegisterImages.newBuilder()
                            .addRegisters(RegisterImage.newBuilder()
                                    .setName("user%07d@example.org".formatted(index))
                                    .setUserFingerprint(index))
                            .build()
                            .writeDelimitedTo(output);
                }
            }
            RestoreProcess cluster = new RestoreProcess();
            new RegistryRestore(
                            new StoredMailClient(cluster),
                            new TransferJobs(1, System.out::println),
                            new SnapshotSet(file, List.of()))
                    .restoreRegistry(List.of(file), Set.of());
            System.out.println("registerCount=" + cluster.registerCount + " renameCount=" + cluster.renameCount);
        }

        @Override
        public <T> T sendName(String path, String name, Class<T> responseType) {
            return responseType.cast(true);
        }

        @Override
        public byte[] sendBytes(String path, byte[] request) {
            DetachedMailboxes.Builder results = DetachedMailboxes.newBuilder();
            if (path.equals("/restore/registers")) {
                Codec.<RegisterImages>decodeTrusted(RegisterImages::parseFrom, request)
                        .getRegistersList()
                        .forEach(image -> restoreRegister(image, results));
            }
            return results.build().toByteArray();
        }

        private void restoreRegister(RegisterImage image, DetachedMailboxes.Builder results) {
            if (!image.getNewAddress().isEmpty()) {
                renameCount++;
                return;
            }
            registerCount++;
            if (image.getUserFingerprint() % 10_000 == 0) {
                String newAddress = "new-" + image.getName();
                results.addRenames(image.toBuilder().setNewAddress(newAddress))
                        .putMailboxesByAddress(newAddress, newAddress);
            } else if (image.getUserFingerprint() % 10_000 == 1) {
                results.addRenames(
                        image.toBuilder().setNewAddress(image.getName().replace("1@", "2@")));
            }
        }
    }
}

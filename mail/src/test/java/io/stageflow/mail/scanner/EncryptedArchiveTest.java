package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clean means that clamd has scanned the whole message. */
class EncryptedArchiveTest {
    private static final String MARKER = "scanner test marker";

    /** A ZIP file with one deflated entry that ends with {@link #MARKER}. */
    private static final String PLAIN_ARCHIVE_BASE64 = """
            UEsDBBQAAAAIAMhBKV7s77L3GQAAAHcAAAABAAAAYauooD0oTk7My0stUihJLS5RyE0syk4tAgBQSwECHgMUAAAACADIQSle7O+y
            9xkAAAB3AAAAAQAAAAAAAAABAAAApIEAAAAAYVBLBQYAAAAAAQABAC8AAAA4AAAAAAA=
            """;

    /** The same entry, encrypted by {@code zip -P secret}. */
    private static final String ENCRYPTED_ARCHIVE_BASE64 = """
            UEsDBBQACQAIAMhBKV7s77L3JQAAAHcAAAABAAAAYT7fga7bIBSVC/AH4hYj/f03tJBTuBfCFebrH7gEkKPpXZRfgINQSwcI7O+y
            9yUAAAB3AAAAUEsBAh4DFAAJAAgAyEEpXuzvsvclAAAAdwAAAAEAAAAAAAAAAQAAAKSBAAAAAGFQSwUGAAAAAAEAAQAvAAAAVAAA
            AAAA
            """;

    @Test
    @ExpectedFailure(issue = "CO4", message = "virus status of an encrypted archive")
    void doesNotLabelAnEncryptedArchiveClean(@TempDir Path directory) throws IOException {
        InetSocketAddress address = TestProcess.findFreeAddress();
        Files.writeString(
                directory.resolve("test.ndb"),
                "Test.Marker:0:*:" + HexFormat.of().formatHex(MARKER.getBytes(UTF_8)) + "\n");
        Files.writeString(
                directory.resolve("clamd.conf"),
                "Foreground yes\nAlertExceedsMax yes\nTCPAddr 127.0.0.1\nTCPSocket %d\nDatabaseDirectory %s\n"
                        .formatted(address.getPort(), directory));
        try (TestProcess _ = TestProcess.startServer(directory, address, "/usr/sbin/clamd", "-c", "clamd.conf")) {
            ClamdScanner scanner = new ClamdScanner(address);
            assertThat(scanAttachment(scanner, PLAIN_ARCHIVE_BASE64)).startsWith("Infected");
            assertThat(scanAttachment(scanner, ENCRYPTED_ARCHIVE_BASE64))
                    .as("virus status of an encrypted archive")
                    .isNotEqualTo("Clean");
        }
    }

    private static String scanAttachment(ClamdScanner scanner, String archiveBase64) throws IOException {
        String message = """
                Received: from client.test
                From: sender@example.test
                MIME-Version: 1.0
                Content-Type: application/zip; name="archive.zip"
                Content-Transfer-Encoding: base64

                """ + archiveBase64;
        Verdicts verdicts = Verdicts.createForScanners();
        scanner.scanMessage(
                Envelope.getDefaultInstance(),
                Body.wrap(message.replace("\n", "\r\n").getBytes(UTF_8)),
                verdicts);
        return verdicts.toFindings().getFieldValuesOrThrow(Verdicts.Field.VIRUS_STATUS.name());
    }
}

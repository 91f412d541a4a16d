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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** The same entry with LZMA compression. */
    private static final String LZMA_ARCHIVE_BASE64 = """
            UEsDBD8AAgAOAM1OKV7s77L3KQAAAHcAAAABAAAAYQkEBQBdAACAAAA8bp5zMZiVd7J6fXVw1hTkW9PSm1dnF6+i+v/80yAAUEsB
            Aj8DPwACAA4AzU4pXuzvsvcpAAAAdwAAAAEAAAAAAAAAAAAAAIABAAAAAGFQSwUGAAAAAAEAAQAvAAAASAAAAAAA
            """;

    @TempDir
    Path directory;

    private final InetSocketAddress address = TestProcess.findFreeAddress();
    private final ClamdScanner scanner = new ClamdScanner(address);

    EncryptedArchiveTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "'', Unverified (clamd lacks AlertEncrypted), Unverified (clamd lacks AlertEncrypted)",
        "AlertEncryptedArchive yes, Unscanned (Heuristics.Encrypted.Zip), Unverified (clamd lacks AlertEncrypted)",
        "AlertEncrypted yes, Unscanned (Heuristics.Encrypted.Zip), Clean"
    })
    void doesNotLabelAnEncryptedArchiveClean(String option, String expectedArchiveStatus, String expectedTextStatus)
            throws IOException {
        try (TestProcess _ = startClamd(option)) {
            assertThat(scanAttachment(scanner, PLAIN_ARCHIVE_BASE64)).startsWith("Infected");
            assertThat(scanAttachment(scanner, ENCRYPTED_ARCHIVE_BASE64))
                    .as("virus status of an encrypted archive")
                    .isEqualTo(expectedArchiveStatus);
            assertThat(scanAttachment(scanner, "dGV4dA==")).isEqualTo(expectedTextStatus);
        }
    }

    @Test
    @ExpectedFailure(issue = "CO4", message = "virus status of an archive that clamd cannot unpack")
    void doesNotLabelAnLzmaArchiveClean() throws IOException {
        try (TestProcess _ = startClamd(
                "AlertEncrypted yes\nAlertBrokenExecutables yes\nAlertBrokenMedia yes\nAlertOLE2Macros yes")) {
            assertThat(scanAttachment(scanner, LZMA_ARCHIVE_BASE64))
                    .as("virus status of an archive that clamd cannot unpack")
                    .isNotEqualTo("Clean");
        }
    }

    private TestProcess startClamd(String options) throws IOException {
        Files.writeString(
                directory.resolve("test.ndb"),
                "Test.Marker:0:*:" + HexFormat.of().formatHex(MARKER.getBytes(UTF_8)) + "\n");
        Files.writeString(
                directory.resolve("clamd.conf"),
                "Foreground yes\nAlertExceedsMax yes\nTCPAddr 127.0.0.1\nTCPSocket %d\nDatabaseDirectory %s\n%s\n"
                        .formatted(address.getPort(), directory, options));
        return TestProcess.startServer(directory, address, "/usr/sbin/clamd", "-c", "clamd.conf");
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

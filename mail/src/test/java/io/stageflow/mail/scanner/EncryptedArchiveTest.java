package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.bouncycastle.util.Arrays;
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
    void doesNotLabelAnLzmaArchiveClean() throws IOException {
        try (TestProcess _ = startClamd(
                "AlertEncrypted yes\nAlertBrokenExecutables yes\nAlertBrokenMedia yes\nAlertOLE2Macros yes")) {
            assertThat(scanAttachment(scanner, LZMA_ARCHIVE_BASE64))
                    .as("virus status of an archive that clamd cannot unpack")
                    .isNotEqualTo("Clean");
        }
    }

    @Test
    void findsSkippedFormatsInsideOtherFiles() throws IOException {
        byte[] text = "text".getBytes(UTF_8);
        byte[] lzmaArchive = Base64.getMimeDecoder().decode(LZMA_ARCHIVE_BASE64);
        byte[] rarArchive = HexFormat.of().parseHex("526172211a0700cf907300000d00000000000000c43d7b00400700");
        byte[] randomBytes = new byte[300_000];
        new Random(1).nextBytes(randomBytes);
        try (TestProcess _ = startClamd("AlertEncrypted yes")) {
            for (UnaryOperator<byte[]> wrapper : List.<UnaryOperator<byte[]>>of(
                    content -> content,
                    content -> Arrays.concatenate(randomBytes, content),
                    content -> createZip(randomBytes, content),
                    content -> createGzip(createZip(text, createGzip(content))))) {
                assertThat(scanBytes(wrapper.apply(text))).isEqualTo("Clean");
                assertThat(scanBytes(wrapper.apply(lzmaArchive)))
                        .isEqualTo("Unscanned (clamd cannot unpack ZIP compression method)");
                // The status depends on whether clamd has its RAR module.
                assertThat(scanBytes(wrapper.apply(rarArchive))).matches("(Unscanned|Unverified) .* RAR\\)");
            }
            assertThat(scanBytes("begin 644 a.rar\n'4F%R(1H'````\n`\nend\n".getBytes(UTF_8)))
                    .isEqualTo("Unverified (clamd may skip files in encoded text)");
            assertThat(scanBytes(createZip(HexFormat.of().parseHex("28b52ffd2000010000"))))
                    .isEqualTo("Unscanned (clamd cannot unpack Zstandard)");
            assertThat(scanBytes(HexFormat.of()
                            .parseHex("fd377a585a000004e6d6b446000000001cdf44211fb6f37d010000000004595a")))
                    .isEqualTo("Unverified (clamd may skip files in xz)");
        }
    }

    @Test
    @ExpectedFailure(issue = "CO4", message = "virus status of an archive in a PDF stream")
    void findsSkippedFormatsInsideAPdfStream() throws IOException {
        try (TestProcess _ = startClamd("AlertEncrypted yes")) {
            assertThat(scanBytes(createPdf(PLAIN_ARCHIVE_BASE64))).startsWith("Infected");
            assertThat(scanBytes(createPdf(LZMA_ARCHIVE_BASE64)))
                    .as("virus status of an archive in a PDF stream")
                    .isNotEqualTo("Clean");
        }
    }

    /** A program that recognizes RAR files has their signature among its constants. */
    @Test
    @ExpectedFailure(issue = "CO5", message = "virus status of a program without an archive")
    void labelsAProgramWithTheSignatureOfRarClean() throws IOException {
        try (TestProcess _ = startClamd("AlertEncrypted yes")) {
            assertThat(scanBytes("\177ELF\0%s is no archive\0".getBytes(UTF_8))).isEqualTo("Clean");
            assertThat(scanBytes("\177ELF\0Rar!\032\007\0%s is no archive\0".getBytes(UTF_8)))
                    .as("virus status of a program without an archive")
                    .isEqualTo("Clean");
        }
    }

    /** The limit on the size of files stands for a full temporary directory. */
    @Test
    void failsIfClamdCannotWriteTheUnpackedFile() throws IOException {
        byte[] content = Arrays.concatenate(new byte[2_000_000], MARKER.getBytes(UTF_8));
        try (TestProcess _ = startClamd("AlertEncrypted yes", "trap '' XFSZ; ulimit -f 1000; ")) {
            assertThat(scanBytes(createZip(new byte[100]))).isEqualTo("Clean");
            assertThatIOException().isThrownBy(() -> scanBytes(createZip(content)));
        }
    }

    private static byte[] createPdf(String streamBase64) {
        String stream = HexFormat.of().formatHex(Base64.getMimeDecoder().decode(streamBase64)) + ">";
        return "%%PDF-1.4\n1 0 obj\n<< /Length %d /Filter /ASCIIHexDecode >>\nstream\n%s\nendstream\nendobj\n%%%%EOF\n"
                .formatted(stream.length(), stream)
                .getBytes(UTF_8);
    }

    private static byte[] createZip(byte[]... entries) {
        ByteArrayOutputStream archive = new ByteArrayOutputStream();
        try (ZipOutputStream output = new ZipOutputStream(archive)) {
            for (int index = 0; index < entries.length; index++) {
                output.putNextEntry(new ZipEntry("entry" + index));
                output.write(entries[index]);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return archive.toByteArray();
    }

    private static byte[] createGzip(byte[] content) {
        ByteArrayOutputStream archive = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(archive)) {
            output.write(content);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        // Adds a file name, as the gzip command does.
        byte[] bytes = archive.toByteArray();
        bytes[3] = 8;
        return Arrays.concatenate(
                Arrays.copyOf(bytes, 10), "name\0".getBytes(UTF_8), Arrays.copyOfRange(bytes, 10, bytes.length));
    }

    private String scanBytes(byte[] attachment) throws IOException {
        return scanAttachment(
                scanner, Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(attachment) + "\n");
    }

    private TestProcess startClamd(String options) throws IOException {
        return startClamd(options, "");
    }

    private TestProcess startClamd(String options, String shellPrefix) throws IOException {
        assumeThat(Path.of("/usr/sbin/clamd")).exists();
        Files.writeString(
                directory.resolve("test.ndb"),
                "Test.Marker:0:*:" + HexFormat.of().formatHex(MARKER.getBytes(UTF_8)) + "\n");
        Files.writeString(
                directory.resolve("clamd.conf"),
                "Foreground yes\nAlertExceedsMax yes\nTCPAddr 127.0.0.1\nTCPSocket %d\nDatabaseDirectory %s\n%s\n"
                        .formatted(address.getPort(), directory, options));
        return TestProcess.startServer(
                directory, address, "bash", "-c", shellPrefix + "exec /usr/sbin/clamd -c clamd.conf");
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

package io.stageflow.mail.score;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignatureSetTest {
    @Property(tries = 300, seed = "1")
    void findsASignatureAtAnyOffsetAndChunkSize(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int minLength = random.nextInt(8, 20);
        List<Signature> signatures = IntStream.range(0, 50)
                .mapToObj(index -> new Signature("s" + index, generateBytes(random, minLength + index)))
                .toList();
        SignatureSet set = new SignatureSet(signatures);
        byte[] content = generateBytes(random, 100);
        Signature expected = signatures.get(random.nextInt(50));
        int offset = random.nextInt(content.length - expected.pattern().length + 1);
        System.arraycopy(expected.pattern(), 0, content, offset, expected.pattern().length);
        assertThat(scanContent(set, content, random.nextInt(1, 101))).isSameAs(expected);
        content[offset + random.nextInt(expected.pattern().length)] ^= 1;
        assertThat(scanContent(set, content, random.nextInt(1, 101))).isNull();
    }

    @Test
    void findsAsciiAndBinarySignaturesAtAnyOffsetInText() {
        List<Signature> signatures =
                List.of(Signature.TEST_SIGNATURES.getFirst(), new Signature("binary", "ends with ä".getBytes(UTF_8)));
        SignatureSet set = new SignatureSet(signatures);
        for (Signature expected : signatures) {
            for (int offset = 0; offset <= 200 - expected.pattern().length; offset++) {
                byte[] content = "text ".repeat(40).getBytes(UTF_8);
                System.arraycopy(expected.pattern(), 0, content, offset, expected.pattern().length);
                assertThat(scanContent(set, content, content.length)).isSameAs(expected);
            }
        }
    }

    @Test
    void loadsLiteralSignaturesAndSkipsOthers(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("a.ndb"),
                "\ufeffTest.A:0:*:6162636465666768696A:51\r\n\r\n# comment\r\nTest.B:0:*:6162{4-8}6364\r\nTest.C:1:EP+0:3132333435363738\r\n");
        SignatureSet set = SignatureSet.loadFiles(List.of(file));
        assertThat(set.getSignatureCount()).isEqualTo(3);
        assertThat(scanContent(set, "12345678 abcdefghij".getBytes(UTF_8), 100).name())
                .isEqualTo("Test.A");
    }

    @Test
    void omitsRetiredAndIgnoredSignatures(@TempDir Path directory) throws IOException {
        Path signatureFile = Files.writeString(directory.resolve("a.ndb"), """
                Retired:0:*:6161616161616161:0:20
                Future:0:*:6262626262626262:999
                Ignored:0:*:6363636363636363
                Name with spaces:0:*:6464646464646464:51:255
                """);
        SignatureSet set = SignatureSet.loadFiles(
                List.of(Files.writeString(directory.resolve("a.ign2"), "Ignored\n"), signatureFile));
        assertThat(scanContent(set, "aaaaaaaa bbbbbbbb cccccccc".getBytes(UTF_8), 100))
                .isNull();
        assertThat(scanContent(set, "dddddddd".getBytes(UTF_8), 100).name()).isEqualTo("Name with spaces");
    }

    @Test
    void namesTheLineOfAMalformedSignature(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("a.ndb"), "\nnot a signature\n");
        assertThatThrownBy(() -> SignatureSet.loadFiles(List.of(file)))
                .hasMessageContaining("a.ndb:2: expected NAME:TARGET:OFFSET:HEX");
    }

    private static Signature scanContent(SignatureSet set, byte[] content, int chunkSize) {
        SignatureScanner scanner = new SignatureScanner(set);
        for (int offset = 0; offset < content.length; offset += chunkSize) {
            scanner.scanChunk(content, offset, Math.min(chunkSize, content.length - offset));
        }
        return scanner.getMatch();
    }

    private static byte[] generateBytes(SplittableRandom random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}

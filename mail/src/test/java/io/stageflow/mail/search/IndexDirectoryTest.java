package io.stageflow.mail.search;

import static io.stageflow.mail.search.IndexDirectory.PAGE_BYTES;
import static io.stageflow.mail.search.IndexDirectory.PAGE_DATA_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexDirectoryTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path path;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, PAGE_DATA_BYTES - 1, PAGE_DATA_BYTES, PAGE_BYTES, 16 * PAGE_DATA_BYTES, 3 << 20})
    void readsSlicesWithoutMappingTheFile(int sizeBytes) throws IOException {
        try (IndexDirectory directory = new IndexDirectory(path)) {
            byte[] content = writeFile(directory, sizeBytes);
            assertThat(directory.fileLength("file")).isEqualTo(sizeBytes);
            try (IndexInput input = directory.openInput("file", IOContext.DEFAULT)) {
                for (int round = 0; round < 20; round++) {
                    int end = round == 0 ? sizeBytes : random.nextInt(sizeBytes + 1);
                    int start = random.nextInt(end + 1);
                    IndexInput slice = input.slice("", start / 2, (long) end - start / 2);
                    slice.seek((long) start - start / 2);
                    IndexInput copy = slice.clone();
                    byte[] bytes = new byte[end - start];
                    copy.readBytes(bytes, 0, bytes.length);
                    assertThat(bytes).isEqualTo(Arrays.copyOfRange(content, start, end));
                    assertThatThrownBy(copy::readByte).isInstanceOf(EOFException.class);
                }
                assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(path.toString());
            }
            assertThat(directory.isDamaged()).isFalse();
        }
    }

    @Test
    void detectsAPageAtAnotherOffset() throws IOException {
        try (IndexDirectory directory = new IndexDirectory(path)) {
            byte[] content = writeFile(directory, 3 * PAGE_BYTES);
            byte[] stored = Files.readAllBytes(path.resolve("file"));
            System.arraycopy(stored, 0, stored, PAGE_BYTES, PAGE_BYTES);
            Files.write(path.resolve("file"), stored);
            try (IndexInput input = directory.openInput("file", IOContext.DEFAULT)) {
                assertThat(input.readByte()).isEqualTo(content[0]);
                input.seek(PAGE_DATA_BYTES);
                assertThatThrownBy(input::readByte).isInstanceOf(CorruptIndexException.class);
            }
            assertThat(directory.isDamaged()).isTrue();
        }
    }

    private byte[] writeFile(IndexDirectory directory, int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        try (IndexOutput output = directory.createOutput("file", IOContext.DEFAULT)) {
            output.writeBytes(content, sizeBytes);
        }
        return content;
    }
}

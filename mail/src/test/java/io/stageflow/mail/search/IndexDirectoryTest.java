package io.stageflow.mail.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexDirectoryTest {
    private static final int FILE_SIZE_BYTES = 16 << 20;

    @Test
    void checksumVerificationDoesNotLeaveTheFileResident(@TempDir Path path) throws IOException {
        long fileId = new IndexDirectory(path).writeFile(output -> output.write(new byte[FILE_SIZE_BYTES]));
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(path.resolve(Long.toString(fileId)))) {
            IndexDirectory.verifyContent("file", channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));

            String residentLine = Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                    .dropWhile(line -> !line.contains(path.getFileName().toString()))
                    .filter(line -> line.startsWith("Rss:"))
                    .findFirst()
                    .orElseThrow();
            assertThat(Long.parseLong(residentLine.replaceAll("\\D", "")) << 10).isLessThan(FILE_SIZE_BYTES / 4);
        }
    }
}

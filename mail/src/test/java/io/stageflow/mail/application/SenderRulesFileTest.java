package io.stageflow.mail.application;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderRulesFileTest {
    @Test
    void convertsBase64TextAndThenDetectsDamageToAnyByte(@TempDir Path directory) throws IOException {
        byte[] rules = new byte[60];
        new SplittableRandom(1).nextBytes(rules);
        Path path = Files.write(
                directory.resolve("sender-rules"), Base64.getMimeEncoder().encode(rules));
        assertThat(new SenderRulesFile(path).readRules()).isEqualTo(rules);
        assertThat(new SenderRulesFile(path).readRules()).isEqualTo(rules);

        byte[] stored = Files.readAllBytes(path);
        for (int index = 0; index < stored.length; index++) {
            byte[] damaged = stored.clone();
            damaged[index] ^= 1;
            assertThat(new SenderRulesFile(Files.write(path, damaged)).readRules())
                    .isEmpty();
        }
    }
}

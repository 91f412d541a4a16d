package io.stageflow.mail.imap;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new {@link ImapFixture} with the default settings. */
abstract class ImapTestBase {
    @AutoClose
    ImapFixture fixture;

    @BeforeEach
    final void openFixture(@TempDir Path directory) throws IOException {
        fixture = new ImapFixture(directory);
    }
}

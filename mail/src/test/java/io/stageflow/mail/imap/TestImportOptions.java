package io.stageflow.mail.imap;

import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.ImportOptions.UnknownFiles;
import java.nio.file.Files;
import java.nio.file.Path;

/** The options that an operator passes to an ordinary import. */
final class TestImportOptions {
    private TestImportOptions() {}

    /** None for an export, and {@code --uid-validity keep} for Dovecot's Maildir. */
    static ImportOptions selectOptions(Path maildir) {
        return createOptions(
                Files.exists(maildir.resolve("stageflow-export")) ? UidValidity.AUTO : UidValidity.KEEP, false);
    }

    static ImportOptions createOptions(UidValidity uidValidity, boolean assumesExpunges) {
        return new ImportOptions(uidValidity, assumesExpunges, UnknownFiles.REFUSE);
    }
}

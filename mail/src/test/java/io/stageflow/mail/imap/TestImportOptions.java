package io.stageflow.mail.imap;

import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportOptions.MissingFolders;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.ImportOptions.UnknownFiles;
import io.stageflow.mail.maildir.ImportOptions.VirtualFolders;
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
        return new ImportOptions(
                uidValidity, assumesExpunges, UnknownFiles.REFUSE, MissingFolders.REFUSE, VirtualFolders.REFUSE, false);
    }

    static ImportOptions createOptions(UnknownFiles decision) {
        return new ImportOptions(
                UidValidity.KEEP, false, decision, MissingFolders.REFUSE, VirtualFolders.REFUSE, false);
    }

    static ImportOptions createOptions(MissingFolders decision) {
        return new ImportOptions(UidValidity.KEEP, false, UnknownFiles.REFUSE, decision, VirtualFolders.REFUSE, false);
    }

    static ImportOptions createOptions(VirtualFolders decision, boolean dropsInvalidFlags) {
        return new ImportOptions(
                UidValidity.KEEP, false, UnknownFiles.REFUSE, MissingFolders.REFUSE, decision, dropsInvalidFlags);
    }
}

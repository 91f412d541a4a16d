package io.stageflow.mail.maildir;

/**
 * The options of an import.
 *
 * @param assumesExpunges whether a listed UID without a file counts as expunged even if Dovecot's index does not say so
 * @param dropsInvalidFlags whether a message is imported without a flag that cannot be stored
 */
public record ImportOptions(
        UidValidity uidValidity,
        boolean assumesExpunges,
        UnknownFiles unknownFiles,
        MissingFolders missingFolders,
        VirtualFolders virtualFolders,
        boolean dropsInvalidFlags) {
    /** What happens to an imported folder that the source no longer lists: see {@link MissingImports}. */
    public enum MissingFolders {
        /** The import changes nothing, and lists them. */
        REFUSE,
        /** Their messages stay, even if the import adds them to another folder too. */
        KEEP,
        /** Their imported messages are expunged once all other folders are imported. */
        EXPUNGE
    }

    /** What happens to a folder that the source marks as a view of other folders. */
    public enum VirtualFolders {
        /** The import changes nothing, unless an earlier one has copied the folder. */
        REFUSE,
        COPY,
        SKIP
    }

    /** What happens if the source went backwards since an earlier import: see {@link SourceComparison}. */
    public enum UnknownFiles {
        /** The import changes nothing, and lists them. */
        REFUSE,
        /** They get new UIDs, and the mailbox follows the source. */
        IMPORT,
        /** No run imports them, and the messages that the source lacks now stay. */
        SKIP
    }

    /** Keeping the source's value is right only if no client knows a UID that the source lacks (I15). */
    public enum UidValidity {
        /**
         * NEW for an export, whose mailbox may have received more mail, and otherwise what an earlier run has chosen.
         */
        AUTO,
        KEEP,
        NEW
    }
}

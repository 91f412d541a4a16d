package io.stageflow.mail.maildir;

/**
 * The options of an import.
 *
 * @param assumesExpunges whether a listed UID without a file counts as expunged even if Dovecot's index does not say so
 */
public record ImportOptions(UidValidity uidValidity, boolean assumesExpunges, UnknownFiles unknownFiles) {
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

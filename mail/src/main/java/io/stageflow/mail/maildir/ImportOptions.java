package io.stageflow.mail.maildir;

/**
 * The options of an import.
 *
 * @param assumesExpunges whether a listed UID without a file counts as expunged even if Dovecot's index does not say so
 */
public record ImportOptions(UidValidity uidValidity, boolean assumesExpunges) {
    public static final ImportOptions DEFAULT = new ImportOptions(UidValidity.AUTO, false);

    /** Keeping the source's value is right only if no client knows a UID that the source lacks (I15). */
    public enum UidValidity {
        /** NEW for an export, whose mailbox may have received more mail, and otherwise KEEP. */
        AUTO,
        KEEP,
        NEW
    }
}

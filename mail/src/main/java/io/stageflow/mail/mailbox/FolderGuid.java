package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FolderStateOrBuilder;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Identifies a folder's assignment of UIDs to messages. A rename preserves it, as does a restore that keeps the
 * UIDVALIDITY. Every other change of the UIDVALIDITY changes it.
 */
public final class FolderGuid {
    private static final int LENGTH = 32;

    private FolderGuid() {}

    public static String computeGuid(String mailbox, int folderId, long uidValidity, FolderStateOrBuilder folder) {
        if (folder.getGuidUidValidity() == uidValidity) {
            return folder.getGuid();
        }
        // A restore assigns the ids anew, so an id and an adopted UIDVALIDITY may have been another folder's.
        String sourceId = uidValidity == folder.getSourceUidValidity() ? folder.getSourceId() : "";
        return hashText(
                folderId + " " + uidValidity + " " + mailbox + " " + sourceId + " " + folder.getRestoredSourceName());
    }

    /** Returns a hash in the format of Dovecot's GUIDs. */
    public static String hashText(String text) {
        return DigestUtils.sha256Hex(text).substring(0, LENGTH);
    }
}

package io.stageflow.mail.maildir;

import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the consecutive calls of one export share, so that none repeats an unchanged folder. Not thread-safe. */
public final class ExportRun {
    /** The state of each finished folder before its latest export. */
    final Map<FolderEntry, MailboxReply> exportedStates = new HashMap<>();

    /** Has an entry for each folder that was visited to its end. */
    final Map<FolderEntry, List<String>> errorsByFolder = new LinkedHashMap<>();
}

package io.stageflow.mail.maildir;

import io.stageflow.mail.maildir.ImportSource.Folder;
import io.stageflow.mail.maildir.ImportSource.Identity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the consecutive calls of one import share, so that none repeats the work of another. Not thread-safe. */
public final class ImportRun {
    final Set<String> errors = new LinkedHashSet<>();
    /** The folders that were imported, or have failed. */
    final Set<Folder> finishedFolders = new HashSet<>();
    /** The ids of the folders whose earlier messages still need the changes of their source. */
    final Map<Folder, Integer> resumedFolderIds = new LinkedHashMap<>();

    /** What this run has last read of each folder. */
    final Map<Folder, Identity> identities = new HashMap<>();

    final Set<Folder> comparedFolders = new HashSet<>();
    /** For the folders that had been imported before this run. */
    final Map<Folder, SourceComparison> comparisons = new LinkedHashMap<>();
    /** The names of the folders whose first import needs a choice of UIDVALIDITY. */
    final Set<String> undecidedNames = new LinkedHashSet<>();

    @Nullable
    MessageMatcher matcher;
    /** Whether the comparisons permit changes of the mailbox. */
    boolean isApproved;

    final Map<Folder, Integer> targetFolderIds = new HashMap<>();
    final Set<String> subscribedNames = new HashSet<>();
    boolean hasSourceMessages;
}

package io.stageflow.mail.maildir;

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
    final Set<MaildirFolder> finishedFolders = new HashSet<>();
    /** The ids of the folders whose earlier messages still need the changes of their source. */
    final Map<MaildirFolder, Integer> resumedFolderIds = new LinkedHashMap<>();

    final Set<MaildirFolder> comparedFolders = new HashSet<>();
    /** For the folders that had been imported before this run. */
    final Map<MaildirFolder, SourceComparison> comparisons = new LinkedHashMap<>();
    /** The names of the folders whose first import needs a choice of UIDVALIDITY. */
    final Set<String> undecidedNames = new LinkedHashSet<>();

    @Nullable
    MessageMatcher matcher;
    /** Whether the comparisons permit changes of the mailbox. */
    boolean isApproved;

    final Set<Integer> targetFolderIds = new HashSet<>();
    final Set<String> subscribedNames = new HashSet<>();
    boolean hasSourceFiles;
}

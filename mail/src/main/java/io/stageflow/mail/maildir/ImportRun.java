package io.stageflow.mail.maildir;

import io.stageflow.mail.maildir.ImportSource.Folder;
import io.stageflow.mail.maildir.ImportSource.Identity;
import io.stageflow.mail.maildir.MissingImports.MissingImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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
    /** The names of the views of other folders whose first import needs a decision. */
    final Set<String> virtualNames = new LinkedHashSet<>();
    /** The ids of the folders here that continue each source folder, or would if that had not failed. */
    final Map<Folder, Set<Integer>> matchedFolderIds = new HashMap<>();
    /** Those to which {@link ImportOptions#missingFolders} applies, until it has been applied. */
    final List<MissingImport> missingImports = new ArrayList<>();
    /** Those on which an earlier run has decided. */
    final List<MissingImport> decidedImports = new ArrayList<>();

    @Nullable
    MessageMatcher matcher;
    /** Whether the comparisons permit changes of the mailbox. */
    boolean isApproved;
    /** The source's folders at the approval. */
    List<Folder> approvedFolders = List.of();

    final Map<Folder, Integer> targetFolderIds = new HashMap<>();
    final Set<String> subscribedNames = new HashSet<>();
    boolean hasSourceMessages;
}

package io.stageflow.mail.maildir;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.FlagSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass of an import over the messages of a folder. */
final class SourceFolder {
    interface MessageVisitor {
        /** {@code file} is null if it is missing without an expunge. Returns false to end the pass. */
        boolean visitMessage(long uid, @Nullable Path file) throws IOException, InterruptedException;
    }

    final UidList uidList;
    private final Path directory;
    private final boolean assumesExpunges;
    private final Map<Integer, String> keywords;
    /** The keywords that file names cannot hold. */
    private final Map<String, SequenceSet> uidsByIndexKeyword;

    private final MessageFileIndex files;
    private @Nullable MessageFileIndex rescannedFiles;
    private @Nullable SequenceSet expungedUids;

    SourceFolder(MaildirFolder folder, boolean assumesExpunges) throws IOException {
        this.directory = folder.directory();
        this.assumesExpunges = assumesExpunges;
        // The list is read first, so a concurrent delivery is an unlisted file and not a missing one.
        uidList = new UidList(directory);
        files = new MessageFileIndex(directory);
        keywords = folder.readKeywords();
        uidsByIndexKeyword = keywords.size() < MaildirFolder.MAX_KEYWORD_COUNT
                ? new TreeMap<>()
                : DovecotKeywords.readKeywords(directory, uidList.getUidValidity());
        keywords.values().forEach(uidsByIndexKeyword::remove);
    }

    boolean hasFiles() {
        return !files.isEmpty();
    }

    FlagSet parseFlags(long uid, Path file) {
        FlagSet.Builder flags = MaildirFolder.parseFlags(file, keywords).toBuilder();
        uidsByIndexKeyword.forEach((keyword, uids) -> {
            if (uids.contains(uid)) {
                flags.addKeywords(keyword);
            }
        });
        return flags.build();
    }

    /** Visits the unexpunged messages above {@code previousUid} in order. Returns false if the visitor did. */
    boolean visitMessages(long previousUid, MessageVisitor visitor) throws IOException, InterruptedException {
        try (Stream<UidList.Entry> stream = uidList.streamEntries()) {
            for (Iterator<UidList.Entry> entries = stream.iterator(); entries.hasNext(); ) {
                UidList.Entry entry = entries.next();
                files.markListed(entry.baseName());
                if (entry.uid() > previousUid) {
                    Path file = findFile(entry.baseName());
                    if ((file != null || !isExpunged(entry.uid())) && !visitor.visitMessage(entry.uid(), file)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** Visits the messages of {@code uids} in order, whether expunged or not. Returns false if the visitor did. */
    boolean visitSelectedMessages(SequenceSet uids, MessageVisitor visitor) throws IOException, InterruptedException {
        try (Stream<UidList.Entry> stream = uidList.streamEntries()) {
            for (Iterator<UidList.Entry> entries = stream.iterator(); entries.hasNext(); ) {
                UidList.Entry entry = entries.next();
                if (uids.contains(entry.uid()) && !visitor.visitMessage(entry.uid(), findFile(entry.baseName()))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Fails if a complete pass has left out a file. */
    void requireAllListed() throws IOException {
        AtomicLong fileCount = new AtomicLong();
        files.visitUnlistedFiles((_, file) -> {
            if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
                throw new IOException("path=" + file + " is not a regular file.");
            }
            fileCount.incrementAndGet();
        });
        if (fileCount.get() > 0) {
            throw new IOException("dovecot-uidlist has no UID for fileCount=" + fileCount
                    + " files. Run \"doveadm mailbox status -u ADDRESS uidnext '*'\" and import again.");
        }
    }

    private @Nullable Path findFile(String baseName) throws IOException {
        Path file = files.findFile(baseName);
        if (file != null) {
            return file;
        }
        // A flag change renames a file, and one scan can miss it.
        if (rescannedFiles == null || rescannedFiles.isRenamed(baseName)) {
            rescannedFiles = new MessageFileIndex(directory);
        }
        return rescannedFiles.findFile(baseName);
    }

    private boolean isExpunged(long uid) throws IOException {
        if (expungedUids == null) {
            expungedUids = DovecotIndex.readExpungedUids(directory, uidList.getUidValidity());
        }
        return assumesExpunges || expungedUids.contains(uid);
    }
}

package io.stageflow.mail.maildir;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.maildir.ImportSource.ChunkConsumer;
import io.stageflow.mail.maildir.ImportSource.Identity;
import io.stageflow.mail.maildir.ImportSource.MessageVisitor;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass of an import over the files of a folder. */
final class MaildirListing implements ImportSource.Listing {
    private final class MessageFile implements ImportSource.Message {
        private final long uid;
        private final Path file;

        MessageFile(long uid, Path file) {
            this.uid = uid;
            this.file = file;
        }

        @Override
        public long computeId() {
            return MessageFiles.computeFileId(file);
        }

        @Override
        public FlagSet parseFlags() {
            FlagSet.Builder flags = MaildirFolder.parseFlags(file, keywords).toBuilder();
            uidsByIndexKeyword.forEach((keyword, uids) -> {
                if (uids.contains(uid)) {
                    flags.addKeywords(keyword);
                }
            });
            return flags.build();
        }

        @Override
        public StoredMessage readMetadata() throws IOException {
            return StoredMessage.newBuilder()
                    .setReceivedEpochSeconds(ExportedFolder.readReceivedEpochSeconds(file))
                    .setSizeBytes(Files.size(file))
                    .build();
        }

        @Override
        public long readContent(ChunkConsumer consumer) throws IOException {
            return MessageFiles.readContent(file, consumer);
        }

        @Override
        public long readSizeBytes() throws IOException {
            return readContent(_ -> {});
        }

        @Override
        public String formatLocation() {
            return "file=" + file;
        }
    }

    private final UidList uidList;
    private final Path directory;
    private final boolean assumesExpunges;
    private final Map<Integer, String> keywords;
    /** The keywords that file names cannot hold. */
    private final Map<String, SequenceSet> uidsByIndexKeyword;

    private final MessageFileIndex files;
    private @Nullable MessageFileIndex rescannedFiles;
    private @Nullable SequenceSet expungedUids;

    MaildirListing(MaildirFolder folder, boolean assumesExpunges) throws IOException {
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

    @Override
    public Identity getIdentity() {
        return uidList.getIdentity();
    }

    @Override
    public boolean hasMessages() {
        return !files.isEmpty();
    }

    @Override
    public boolean visitMessages(long previousUid, MessageVisitor visitor) throws IOException, InterruptedException {
        try (Stream<UidList.Entry> stream = uidList.streamEntries()) {
            for (Iterator<UidList.Entry> entries = stream.iterator(); entries.hasNext(); ) {
                UidList.Entry entry = entries.next();
                files.markListed(entry.baseName());
                if (entry.uid() > previousUid) {
                    Path file = findFile(entry.baseName());
                    if ((file != null || !isExpunged(entry.uid())) && !visitFile(entry.uid(), file, visitor)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    @Override
    public boolean visitSelectedMessages(SequenceSet uids, MessageVisitor visitor)
            throws IOException, InterruptedException {
        try (Stream<UidList.Entry> stream = uidList.streamEntries()) {
            for (Iterator<UidList.Entry> entries = stream.iterator(); entries.hasNext(); ) {
                UidList.Entry entry = entries.next();
                if (uids.contains(entry.uid()) && !visitFile(entry.uid(), findFile(entry.baseName()), visitor)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public void requireAllListed() throws IOException {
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

    private boolean visitFile(long uid, @Nullable Path file, MessageVisitor visitor)
            throws IOException, InterruptedException {
        return visitor.visitMessage(uid, file == null ? null : new MessageFile(uid, file));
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

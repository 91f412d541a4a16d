package io.stageflow.mail.maildir;

import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.StoredMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the files of one folder during one pass of an export. */
final class ExportedFolder {
    /** The arrival time, the UIDVALIDITY and the UID. */
    private static final Pattern BASE_NAME =
            Pattern.compile("(-?[0-9]{1,18})\\.V([0-9]{1,18})U([0-9]{1,18})\\.stageflow");

    private final MaildirFolder folder;
    private final long uidValidity;
    private final MessageFileIndex existingFiles;
    /** A keyword keeps its number, which the files of earlier runs use. */
    private final Map<Integer, String> keywords;

    private boolean hasOmittedKeywords;

    ExportedFolder(MaildirFolder folder, long uidValidity) throws IOException {
        this.folder = folder;
        this.uidValidity = uidValidity;
        existingFiles = new MessageFileIndex(folder.directory());
        keywords = folder.readKeywords();
    }

    static boolean isExportedFile(Path file) {
        return BASE_NAME
                .matcher(MessageFileIndex.getBaseName(file.getFileName().toString()))
                .matches();
    }

    /** Returns the date in an exported file's name, which a modification time cannot always hold, or else that time. */
    static long readReceivedEpochSeconds(Path file) throws IOException {
        Matcher fields = BASE_NAME.matcher(
                MessageFileIndex.getBaseName(file.getFileName().toString()));
        return fields.matches()
                ? Long.parseLong(fields.group(1))
                : Files.getLastModifiedTime(file).toInstant().getEpochSecond();
    }

    boolean hasOmittedKeywords() {
        return hasOmittedKeywords;
    }

    /** Returns the path of {@code message}, and moves the file of an earlier run there. */
    Path prepareFile(FolderState state, StoredMessage message) throws IOException {
        BitSet keywordNumbers = new BitSet();
        for (String keyword : Keywords.listKeywords(state, message.getKeywordMask())) {
            addKeywordNumber(keyword, keywordNumbers);
        }
        String baseName = formatBaseName(message.getReceivedEpochSeconds(), message.getUid() - state.getUidBase());
        Path file = folder.directory().resolve("cur", baseName + MaildirFolder.formatFlags(message, keywordNumbers));
        existingFiles.markListed(baseName);
        Path existingFile = existingFiles.findFile(baseName);
        if (existingFile != null && !existingFile.equals(file)) {
            Files.move(existingFile, file, StandardCopyOption.REPLACE_EXISTING);
        }
        return file;
    }

    private void addKeywordNumber(String keyword, BitSet numbers) throws IOException {
        int freeNumber = -1;
        for (int number = MaildirFolder.MAX_KEYWORD_COUNT - 1; number >= 0; number--) {
            if (keyword.equalsIgnoreCase(keywords.get(number))) {
                numbers.set(number);
                return;
            }
            freeNumber = keywords.containsKey(number) ? freeNumber : number;
        }
        if (freeNumber < 0) {
            hasOmittedKeywords = true;
            return;
        }
        keywords.put(freeNumber, keyword);
        folder.writeKeywords(keywords);
        numbers.set(freeNumber);
    }

    /** Frees the keyword numbers that no file uses, and returns whether there were any. */
    boolean removeUnusedKeywords() throws IOException {
        Set<String> usedKeywords = new HashSet<>();
        MessageFileIndex.visitFiles(
                folder.directory(),
                (_, file) -> usedKeywords.addAll(
                        MaildirFolder.parseFlags(file, keywords).getKeywordsList()));
        if (!keywords.values().retainAll(usedKeywords)) {
            return false;
        }
        // After a power loss, no file may have a letter again whose number has another keyword by then.
        FileSystemSync.syncFileSystem(folder.directory());
        folder.writeKeywords(keywords);
        return true;
    }

    /** Deletes the exported files that were not prepared. Returns false if files of another program remain. */
    boolean deleteObsoleteFiles() throws IOException {
        AtomicBoolean hasForeignFiles = new AtomicBoolean();
        existingFiles.visitUnlistedFiles((baseName, file) -> {
            if (!isExportedFile(file)) {
                hasForeignFiles.set(true);
            } else if (existingFiles.wasScanned(baseName)) {
                Files.delete(file);
            }
        });
        return !hasForeignFiles.get();
    }

    /** Lists all exported files. Those of another UIDVALIDITY have no UID here, and move to a folder of their own. */
    void writeUidList(long lastUid, String guid, MaildirTree tree, Consumer<String> onWarning) throws IOException {
        LongArrayList uids = new LongArrayList();
        LongArrayList epochSeconds = new LongArrayList();
        MessageFileIndex.visitFiles(folder.directory(), (baseName, file) -> {
            Matcher fields = BASE_NAME.matcher(baseName);
            if (fields.matches() && Long.parseLong(fields.group(2)) == uidValidity) {
                epochSeconds.add(Long.parseLong(fields.group(1)));
                uids.add(Long.parseLong(fields.group(3)));
            } else if (fields.hasMatch()) {
                MaildirFolder target = tree.createFolder(folder.name() + "-" + fields.group(2), onWarning);
                target.writeKeywords(keywords);
                Files.move(
                        file,
                        target.directory().resolve("cur").resolve(file.getFileName()),
                        StandardCopyOption.REPLACE_EXISTING);
                onWarning.accept("folder=%s has a new UIDVALIDITY. Its earlier files are now in directory=%s"
                        .formatted(folder.name(), target.directory()));
            }
        });
        LongArrays.quickSort(uids.elements(), epochSeconds.elements(), 0, uids.size());
        Path temporaryFile = folder.directory().resolve("tmp", UidList.FILE_NAME);
        try (Writer list = Files.newBufferedWriter(temporaryFile)) {
            list.write("3 V" + uidValidity + " N" + (uids.longStream().reduce(lastUid, Math::max) + 1) + " G" + guid
                    + "\n");
            for (int index = 0; index < uids.size(); index++) {
                list.write(uids.getLong(index) + " :" + formatBaseName(epochSeconds.getLong(index), uids.getLong(index))
                        + "\n");
            }
        }
        Files.move(temporaryFile, folder.directory().resolve(UidList.FILE_NAME), StandardCopyOption.REPLACE_EXISTING);
    }

    private String formatBaseName(long epochSeconds, long uid) {
        return epochSeconds + ".V" + uidValidity + "U" + uid + ".stageflow";
    }
}

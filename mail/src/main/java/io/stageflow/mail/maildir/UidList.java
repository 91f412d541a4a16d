package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The UIDs of a folder, from {@code dovecot-uidlist} (version 3). An import resumes by UID, so under one UIDVALIDITY a
 * UID must always name the same file. A file that is missing from the list therefore gets no UID.
 */
final class UidList {
    record Entry(long uid, String baseName) {}

    static final String FILE_NAME = "dovecot-uidlist";
    private static final long MAX_UID = 0xffffffffL;
    private static final int MAX_UNLISTED_FILE_COUNT = 200_000;

    private final Path file;

    /** The sorted base names of a folder without the file. */
    private final List<String> numberedNames = new ArrayList<>();

    private final boolean hasFile;
    private long uidValidity;
    private long lastUid;
    private String guid = "";

    UidList(Path directory) throws IOException {
        file = directory.resolve(FILE_NAME);
        hasFile = Files.isRegularFile(file, NOFOLLOW_LINKS) && Files.size(file) > 0;
        if (hasFile) {
            validateFile();
        } else {
            numberFiles(directory);
        }
    }

    ImportSource.Identity getIdentity() {
        return new ImportSource.Identity(uidValidity, guid, lastUid, hasFile);
    }

    long getUidValidity() {
        return uidValidity;
    }

    /** If not, no client knows the UIDVALIDITY. */
    boolean hasFile() {
        return hasFile;
    }

    /** Returns Dovecot's unique id of the folder, or an empty string. */
    String getGuid() {
        return guid;
    }

    /** It may exceed the UID of the last entry. */
    long getLastUid() {
        return lastUid;
    }

    /** Returns the entries that existed at construction, ascending. The caller closes the stream. */
    @SuppressWarnings("StreamResourceLeak") // The returned stream closes the file.
    Stream<Entry> streamEntries() throws IOException {
        return hasFile
                ? Files.lines(file, ISO_8859_1)
                        .filter(line -> !line.isBlank())
                        .skip(1)
                        .map(UidList::parseEntry)
                        .takeWhile(entry -> entry.uid() <= lastUid)
                : IntStream.range(0, numberedNames.size())
                        .mapToObj(index -> new Entry(index + 1L, numberedNames.get(index)));
    }

    private void validateFile() throws IOException {
        try (Stream<String> stream = Files.lines(file, ISO_8859_1)) {
            Iterator<String> lines = stream.filter(line -> !line.isBlank()).iterator();
            String header = lines.hasNext() ? lines.next() : "";
            uidValidity = parseUid(header.replaceFirst("^3(?: .*)? V([0-9]+).*", "$1"));
            guid = header.replaceFirst("^(?:.* G([0-9a-f]{1,32}))?.*", "$1");
            while (lines.hasNext()) {
                long uid = parseEntry(lines.next()).uid();
                if (uid <= lastUid) {
                    throw new IOException("file=%s lists uid=%d after uid=%d".formatted(file, uid, lastUid));
                }
                lastUid = uid;
            }
            lastUid = Math.max(lastUid, parseUid(header.replaceFirst("^3(?: .*)? N([0-9]+).*", "$1")) - 1);
        } catch (NumberFormatException failure) {
            throw new IOException("file=" + file + " is not a valid UID list of version 3", failure);
        }
    }

    /** The UIDVALIDITY is a checksum of the names, so an import resumes only with the same files. */
    private void numberFiles(Path directory) throws IOException {
        Set<String> baseNames = new TreeSet<>();
        MessageFileIndex.visitFiles(directory, (baseName, messageFile) -> {
            if (baseNames.size() <= MAX_UNLISTED_FILE_COUNT && Files.isRegularFile(messageFile, NOFOLLOW_LINKS)) {
                baseNames.add(baseName);
            }
        });
        if (baseNames.size() > MAX_UNLISTED_FILE_COUNT) {
            throw new IOException("directory=%s has more than %d files, so it needs a %s"
                    .formatted(directory, MAX_UNLISTED_FILE_COUNT, FILE_NAME));
        }
        numberedNames.addAll(baseNames);
        CRC32C checksum = new CRC32C();
        baseNames.forEach(baseName -> checksum.update((baseName + "/").getBytes(UTF_8)));
        uidValidity = 1 + (checksum.getValue() >>> 2);
        lastUid = baseNames.size();
    }

    private static Entry parseEntry(String line) {
        // The value of an extension field can contain a colon, but no space.
        int nameStart = line.indexOf(" :") + 2;
        if (nameStart < 2) {
            throw new NumberFormatException("a line has no file name");
        }
        return new Entry(parseUid(line.split(" ", 2)[0]), MessageFileIndex.getBaseName(line.substring(nameStart)));
    }

    private static long parseUid(String text) {
        long uid = Long.parseLong(text);
        if (uid < 1 || uid > MAX_UID) {
            throw new NumberFormatException("uid=" + uid + " is out of range");
        }
        return uid;
    }
}

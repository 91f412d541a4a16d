package io.stageflow.mail.maildir;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.mail.mailbox.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The folders and subscriptions of a Maildir++ tree. No symbolic link is followed to mail, so a user's Maildir cannot
 * name another user's.
 */
record MaildirTree(Path root) {
    /** Holds the name of a folder that is too long for a directory. */
    private static final String NAME_FILE = "stageflow-folder-name";

    private static final String SUBSCRIPTIONS_FILE = "subscriptions";
    private static final int MAX_FILE_NAME_LENGTH = 255;
    private static final Set<String> MESSAGE_DIRECTORIES = Set.of("cur", "new");

    /**
     * A period separates levels in directory names, so one inside a name is escaped as by Dovecot's listescape plugin.
     */
    private static final String ESCAPED_PERIOD = "\\2e";

    /** Returns the file that names the mailbox of an export. */
    Path getExportMarker() {
        return root.resolve("stageflow-export");
    }

    /** Returns the file that exists until the first run of an export has ended. */
    Path getUnfinishedMarker() {
        return root.resolve("stageflow-export-unfinished");
    }

    /** Passes a description of each directory whose mail no returned folder covers to {@code onError}. */
    List<MaildirFolder> listFolders(Consumer<String> onError) throws IOException {
        Map<String, MaildirFolder> folders = new LinkedHashMap<>();
        folders.put(Folders.INBOX.getName(), new MaildirFolder(Folders.INBOX.getName(), root));
        if (Files.isDirectory(root, NOFOLLOW_LINKS)) {
            addSubfolders(root, folders, onError);
        }
        if (folders.size() == 1 && !isFolder(root)) {
            throw new IOException("directory=" + root + " is not a Maildir: it has no cur directory");
        }
        return List.copyOf(folders.values());
    }

    private void addSubfolders(Path directory, Map<String, MaildirFolder> folders, Consumer<String> onError)
            throws IOException {
        List<Path> children;
        try (Stream<Path> stream = Files.list(directory)) {
            children =
                    stream.filter(child -> !Files.isRegularFile(child)).sorted().toList();
        }
        for (Path child : children) {
            String fileName = child.getFileName().toString();
            if (Files.isSymbolicLink(child)) {
                if (!isFolderAlias(child) && !child.equals(root.resolve(ScriptFiles.DOVECOT_ACTIVE_NAME))) {
                    onError.accept("path=" + child + " is a symbolic link. Remove it, or replace it by a copy.");
                }
            } else if (directory.equals(root) && fileName.startsWith(".") && isFolder(child)) {
                String name = readFolderName(child);
                if (!Folders.isValidName(name) || folders.putIfAbsent(name, new MaildirFolder(name, child)) != null) {
                    reportMail(child, "has an invalid name, or the name of another folder. Rename it.", onError);
                }
                addSubfolders(child, folders, onError);
            } else if (!MESSAGE_DIRECTORIES.contains(fileName)) {
                reportMail(
                        child,
                        "is outside the Maildir++ layout. Move each folder A/B to .A.B in directory=" + root,
                        onError);
            }
        }
    }

    private boolean isFolderAlias(Path link) throws IOException {
        Path target = link.resolveSibling(Files.readSymbolicLink(link)).normalize();
        return isFolder(target)
                && Stream.of(link, target)
                        .allMatch(path -> root.equals(path.getParent())
                                && path.getFileName().toString().startsWith("."));
    }

    private static void reportMail(Path directory, String description, Consumer<String> onError) throws IOException {
        try (Stream<Path> paths = Files.walk(directory).skip(1)) {
            if (paths.anyMatch(path -> MESSAGE_DIRECTORIES.contains(
                    path.getName(path.getNameCount() - 2).toString()))) {
                onError.accept("directory=" + directory + " " + description);
            }
        }
    }

    /** Creates the directories of the folder {@code name}. */
    MaildirFolder createFolder(String name, Consumer<String> onWarning) throws IOException {
        String fullName = name.equals(Folders.INBOX.getName())
                ? ""
                : "." + escapeName(name).replace('/', '.');
        Path directory = root.resolve(fullName);
        if (fullName.length() > MAX_FILE_NAME_LENGTH) {
            directory =
                    Files.createDirectories(root.resolve(Folders.appendDigest(fullName, name, MAX_FILE_NAME_LENGTH)));
            Files.writeString(directory.resolve(NAME_FILE), fullName.substring(1));
            onWarning.accept(
                    "folder=%s is too long for a file name, and is in directory=%s. An import restores its name."
                            .formatted(name, directory));
        }
        for (String subdirectory : List.of("cur", "new", "tmp")) {
            Files.createDirectories(directory.resolve(subdirectory));
        }
        return new MaildirFolder(name, directory);
    }

    List<String> readSubscriptions() throws IOException {
        List<String> lines = MaildirFolder.readLines(root.resolve(SUBSCRIPTIONS_FILE));
        return lines.stream()
                .skip(lines.indexOf("V\t2") == 0 ? 1 : 0)
                .map(line -> decodeName(line.replace('\t', '.')))
                .filter(Folders::isValidName)
                .toList();
    }

    void writeSubscriptions(List<String> names) throws IOException {
        Stream<String> lines = names.stream().map(name -> escapeName(name).replace('/', '\t'));
        Files.write(
                root.resolve(SUBSCRIPTIONS_FILE),
                Stream.concat(Stream.of("V\t2", ""), lines).toList());
    }

    private static String readFolderName(Path directory) throws IOException {
        List<String> lines = MaildirFolder.readLines(directory.resolve(NAME_FILE));
        // A URI decodes the name's bytes as UTF-8, where toString would use the locale of the process.
        return decodeName(
                lines.isEmpty() ? directory.toUri().getPath().replaceAll("(?s)^.*/\\.|/$", "") : lines.getFirst());
    }

    private static String escapeName(String name) {
        return name.replace("\\", "\\5c").replace(".", ESCAPED_PERIOD);
    }

    /** Dovecot stores names in modified UTF-7, or with its option UTF-8 unencoded. */
    private static String decodeName(String storedName) {
        return Folders.convertSourceName(
                storedName.replace('.', '/').replace(ESCAPED_PERIOD, ".").replace("\\5c", "\\"));
    }

    private static boolean isFolder(Path path) {
        return Files.isDirectory(path, NOFOLLOW_LINKS)
                && Stream.of("cur", "new", UidList.FILE_NAME)
                        .anyMatch(name -> Files.exists(path.resolve(name), NOFOLLOW_LINKS));
    }
}

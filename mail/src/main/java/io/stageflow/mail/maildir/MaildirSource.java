package io.stageflow.mail.maildir;

import io.stageflow.mail.mailbox.client.FilterClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A Maildir++ tree as the source of an import. */
final class MaildirSource implements ImportSource {
    private final MaildirTree tree;
    private final boolean assumesExpunges;
    private final Map<Folder, MaildirFolder> directories = new LinkedHashMap<>();

    MaildirSource(Path root, boolean assumesExpunges) {
        this.tree = new MaildirTree(root);
        this.assumesExpunges = assumesExpunges;
    }

    @Override
    public List<Folder> listFolders(Consumer<String> onWarning, Consumer<String> onError) throws IOException {
        for (MaildirFolder folder : tree.listFolders(onError)) {
            directories.put(new Folder(folder.name(), "directory=" + folder.directory()), folder);
        }
        if (Files.exists(tree.getUnfinishedMarker())) {
            throw new IOException(
                    "directory=%s is an unfinished export. Run the export again, or delete file=%s to import what it has."
                            .formatted(tree.root(), tree.getUnfinishedMarker()));
        }
        return List.copyOf(directories.keySet());
    }

    @Override
    public Identity readIdentity(Folder folder) throws IOException {
        return new UidList(getDirectory(folder).directory()).getIdentity();
    }

    @Override
    public Listing openListing(Folder folder) throws IOException {
        return new MaildirListing(getDirectory(folder), assumesExpunges);
    }

    private MaildirFolder getDirectory(Folder folder) {
        return Objects.requireNonNull(directories.get(folder));
    }

    @Override
    public List<String> readSubscriptions() throws IOException {
        return tree.readSubscriptions();
    }

    @Override
    public String describeOtherSource() {
        return "another Maildir, or this one had no dovecot-uidlist and has changed. Move its files to a folder with a new name to import them all.";
    }

    @Override
    public String readExportedMailbox() throws IOException {
        return String.join("", MaildirFolder.readLines(tree.getExportMarker()));
    }

    /** An operator renames a directory in order to import it anew. */
    @Override
    public boolean permitsAmbiguousFolders() {
        return true;
    }

    @Override
    public void importScripts(
            FilterClient client, boolean canSend, Consumer<String> onWarning, Consumer<String> onError)
            throws IOException {
        new ScriptFiles(tree.root(), client).importScripts(canSend, onWarning, onError);
    }
}

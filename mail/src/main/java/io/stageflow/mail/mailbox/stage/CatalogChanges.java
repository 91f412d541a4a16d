package io.stageflow.mail.mailbox.stage;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Derives a changed FolderCatalog. The functions throw {@link MailboxException}. */
final class CatalogChanges {

    private CatalogChanges() {}

    static int getLastFolderId(FolderCatalog catalog) {
        return Folders.JUNK.getFolderId() + catalog.getCreatedCount();
    }

    /** Appends a folder. Its parents need not exist: they are then listed as names that cannot be selected. */
    static FolderCatalog addFolder(FolderCatalog catalog, String name) {
        return validateCatalog(catalog.toBuilder()
                .setCreatedCount(catalog.getCreatedCount() + 1)
                .addFolders(FolderEntry.newBuilder().setName(name).setFolderId(getLastFolderId(catalog) + 1)));
    }

    static FolderCatalog removeFolder(FolderCatalog catalog, FolderEntry removed) {
        return catalog.toBuilder()
                .clearFolders()
                .addAllFolders(catalog.getFoldersList().stream()
                        .filter(folder -> !folder.equals(removed))
                        .toList())
                .build();
    }

    /** Renames a folder and its descendants. */
    static FolderCatalog renameFolder(FolderCatalog catalog, String name, String newName, boolean excludesDescendants) {
        if (Folders.isPermanent(name)) {
            throw new MailboxException(MailboxReply.Status.PERMANENT_FOLDER);
        }
        FolderCatalog.Builder renamed = catalog.toBuilder();
        for (FolderEntry.Builder folder : renamed.getFoldersBuilderList()) {
            if (folder.getName().equals(name)
                    || (!excludesDescendants && folder.getName().startsWith(name + "/"))) {
                folder.setName(newName + folder.getName().substring(name.length()));
            }
        }
        if (renamed.build().equals(catalog)) {
            throw new MailboxException(
                    name.equals(newName) ? MailboxReply.Status.FOLDER_EXISTS : MailboxReply.Status.NO_SUCH_FOLDER);
        }
        return validateCatalog(renamed);
    }

    static FolderCatalog setSubscription(FolderCatalog catalog, String name, boolean isSubscribed) {
        List<String> toggledNames = new ArrayList<>(catalog.getToggledSubscriptionsList());
        toggledNames.remove(name);
        if (isSubscribed != Folders.isPermanent(name)) {
            toggledNames.add(name);
        }
        return validateCatalog(
                catalog.toBuilder().clearToggledSubscriptions().addAllToggledSubscriptions(toggledNames));
    }

    private static FolderCatalog validateCatalog(FolderCatalog.Builder builder) {
        FolderCatalog catalog = builder.build();
        List<String> names =
                Folders.listFolders(catalog).stream().map(FolderEntry::getName).toList();
        if (new HashSet<>(names).size() < names.size()) {
            throw new MailboxException(MailboxReply.Status.FOLDER_EXISTS);
        }
        if (names.size() + catalog.getOmittedFolderCount() > Folders.MAX_FOLDER_COUNT
                || catalog.getToggledSubscriptionsCount() + catalog.getOmittedSubscriptionCount()
                        > Folders.MAX_FOLDER_COUNT
                || names.stream().anyMatch(name -> name.length() > Folders.MAX_NAME_LENGTH)) {
            throw new MailboxException(MailboxReply.Status.LIMIT_EXCEEDED);
        }
        return catalog;
    }
}

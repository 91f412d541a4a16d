package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads and writes the excerpt of a FolderCatalog that an operation needs. Each name has an entry of its own. Version 1
 * of the stage kept all names in the catalog's header, so there every excerpt is complete.
 */
final class CatalogStore {
    private static final byte[] HEADER_KEY = MailboxLayout.CATALOG.createKey(0, 0);

    /** The names in {@code [start, end)}. */
    record NameRange(String start, String end) {
        static final NameRange ALL = new NameRange("", Character.toString(Character.MAX_CODE_POINT));

        static NameRange ofName(String name) {
            return new NameRange(name, name + '\0');
        }

        static NameRange ofDescendants(String name) {
            return new NameRange(name + '/', name + (char) ('/' + 1));
        }
    }

    private CatalogStore() {}

    static FolderCatalog readHeader(KeyedView state) {
        return Codec.decodeTrusted(FolderCatalog::parseFrom, state.get(HEADER_KEY));
    }

    /** Returns a catalog with at least the folders and subscriptions in {@code ranges}. */
    static FolderCatalog readExcerpt(KeyedView state, NameRange... ranges) {
        Set<FolderEntry> folders = new LinkedHashSet<>();
        Set<String> subscriptions = new LinkedHashSet<>();
        for (NameRange range : ranges) {
            MailboxLayout.FOLDER_NAME.scanNames(
                    state,
                    range.start(),
                    range.end(),
                    (name, value) -> folders.add(FolderEntry.newBuilder()
                            .setName(name)
                            .setFolderId(ByteBuffer.wrap(value).getInt())
                            .build()));
            MailboxLayout.SUBSCRIPTION.scanNames(
                    state, range.start(), range.end(), (name, _) -> subscriptions.add(name));
        }
        FolderCatalog header = readHeader(state);
        return header.toBuilder()
                .addAllFolders(folders)
                .setOmittedFolderCount(header.getOmittedFolderCount() - folders.size())
                .addAllToggledSubscriptions(subscriptions)
                .setOmittedSubscriptionCount(header.getOmittedSubscriptionCount() - subscriptions.size())
                .build();
    }

    /** Returns a catalog with no other name than that of the folder, if it exists. */
    static FolderCatalog readFolder(KeyedView state, String name) {
        FolderCatalog catalog = readExcerpt(state, NameRange.ofName(name));
        return omitNames(
                catalog,
                catalog.getFoldersList().stream()
                        .filter(folder -> folder.getName().equals(name))
                        .toList());
    }

    /** Replaces the names of {@code previous}, which {@link #readExcerpt} returned, by those of {@code changed}. */
    static void writeExcerpt(KeyedState state, FolderCatalog previous, FolderCatalog changed) {
        if (state.getStageVersion() == 1) {
            state.put(HEADER_KEY, changed.toByteArray());
            return;
        }
        subtractList(previous.getFoldersList(), changed.getFoldersList())
                .forEach(folder -> state.delete(MailboxLayout.FOLDER_NAME.createNameKey(folder.getName())));
        subtractList(changed.getFoldersList(), previous.getFoldersList())
                .forEach(folder -> state.put(
                        MailboxLayout.FOLDER_NAME.createNameKey(folder.getName()),
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(folder.getFolderId())
                                .array()));
        subtractList(previous.getToggledSubscriptionsList(), changed.getToggledSubscriptionsList())
                .forEach(name -> state.delete(MailboxLayout.SUBSCRIPTION.createNameKey(name)));
        subtractList(changed.getToggledSubscriptionsList(), previous.getToggledSubscriptionsList())
                .forEach(name -> state.put(MailboxLayout.SUBSCRIPTION.createNameKey(name), new byte[0]));
        state.put(HEADER_KEY, omitNames(changed, List.of()).toByteArray());
    }

    private static FolderCatalog omitNames(FolderCatalog catalog, List<FolderEntry> keptFolders) {
        return catalog.toBuilder()
                .clearFolders()
                .addAllFolders(keptFolders)
                .setOmittedFolderCount(catalog.getOmittedFolderCount() + catalog.getFoldersCount() - keptFolders.size())
                .clearToggledSubscriptions()
                .setOmittedSubscriptionCount(
                        catalog.getOmittedSubscriptionCount() + catalog.getToggledSubscriptionsCount())
                .build();
    }

    /** Moves the names that version 1 stored out of the header. */
    static void migrateHeader(KeyedState state) {
        FolderCatalog header = readHeader(state);
        if (state.getStageVersion() == 1 || header.getFoldersCount() + header.getToggledSubscriptionsCount() == 0) {
            return;
        }
        Set<Integer> folderIds = Folders.listFolders(header).stream()
                .map(FolderEntry::getFolderId)
                .collect(Collectors.toSet());
        int deletedId = CatalogChanges.getLastFolderId(header);
        while (folderIds.contains(deletedId)) {
            deletedId--;
        }
        writeExcerpt(
                state,
                FolderCatalog.getDefaultInstance(),
                header.toBuilder()
                        .setRetiredUidValidity(deletedId + state.getLossNumber())
                        .build());
    }

    private static <T> Set<T> subtractList(List<T> left, List<T> right) {
        Set<T> difference = new LinkedHashSet<>(left);
        right.forEach(difference::remove);
        return difference;
    }
}

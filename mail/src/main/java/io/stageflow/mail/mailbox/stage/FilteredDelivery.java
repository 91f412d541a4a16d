package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FilterResult;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.OutboundMessage;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexOutputs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Applies the actions of a script. Each store and each redirect is a copy of one message, with one body (I5). */
record FilteredDelivery(KeyedState state, Delivery delivery, BodyReference body) {
    /** A message has at most this many redirects and replies. */
    private static final int OUTBOUND_NUMBERS_PER_SEQUENCE = 8;

    void applyResult() {
        boolean isForwardKey = Filters.isForwardKey(state.getKey());
        long sequence = delivery.getFiltering().getSequence();
        if (sequence == 0 && !isForwardKey) {
            Deliveries.addDelivery(state, delivery, body);
            return;
        }
        StoredMessage message = Deliveries.createMessage(
                        delivery,
                        body,
                        sequence != 0 ? sequence : state.emitOutput(IndexOutputs.encodeStored(delivery), body))
                .build();
        FilterResult result = delivery.getFiltering().getResult();
        int copyCount = storeCopies(
                message,
                delivery.getFiltering().hasResult()
                        ? result.getStoresList()
                        : List.of(FilterResult.Store.getDefaultInstance()));
        OutboundQueue outbound = new OutboundQueue(state, message.getReceivedEpochSeconds());
        long number = message.getSequence() * OUTBOUND_NUMBERS_PER_SEQUENCE;
        for (OutboundMessage redirect : result.getRedirectsList()) {
            // If the message is in no folder, its first redirect is the copy that must not be lost.
            outbound.addMessage(redirect.toBuilder()
                    .setNumber(number++)
                    .setStoredMessage(message.toByteString())
                    .setRefusalFolderId(copyCount++ == 0 && !isForwardKey ? getVerdictFolderId() : 0));
        }
        if (result.hasReply() && VacationReplies.recordReply(state, result, message.getReceivedEpochSeconds())) {
            outbound.addMessage(result.getReply().toBuilder().setNumber(number));
        }
        if (copyCount != 1) {
            new MessageCopies(state).changeCopyCount(message, copyCount - 1);
        }
    }

    /** Returns the number of copies. */
    private int storeCopies(StoredMessage message, List<FilterResult.Store> stores) {
        Map<Integer, FilterResult.Store> storesByFolderId = new LinkedHashMap<>();
        for (FilterResult.Store store : stores) {
            Optional<FolderEntry> folder = findOrCreateFolder(store, message.getReceivedEpochSeconds());
            if (folder.isPresent() || store.getFolderName().isEmpty()) {
                storesByFolderId.put(folder.map(FolderEntry::getFolderId).orElse(getVerdictFolderId()), store);
            } else {
                // Flags such as Deleted were meant for the other folder.
                storesByFolderId.putIfAbsent(getVerdictFolderId(), FilterResult.Store.getDefaultInstance());
            }
        }
        storesByFolderId.forEach((folderId, store) -> {
            FolderWriter writer = FolderWriter.openFolder(
                    state, folderId, MailboxReply.Status.NO_SUCH_TARGET, message.getReceivedEpochSeconds());
            writer.deliverMessage(message.toBuilder()
                    .setFlagMask(store.getFlagMask())
                    .setKeywordMask(writer.defineFittingKeywords(store.getKeywordsList()))
                    .build());
            writer.saveFolder();
        });
        return storesByFolderId.size();
    }

    /** A new folder is subscribed, because many clients show no others. */
    private Optional<FolderEntry> findOrCreateFolder(FilterResult.Store store, long epochSeconds) {
        String name = store.getFolderName();
        if (name.isEmpty()) {
            return Optional.empty();
        }
        Optional<FolderEntry> existing = findFolder(name)
                .or(() -> store.getAlternativeName().isEmpty()
                        ? Optional.empty()
                        : findFolder(store.getAlternativeName()));
        if (existing.isEmpty() && store.getCreatesFolder()) {
            CatalogStore.migrateHeader(state);
            CatalogWriter catalog = new CatalogWriter(state, epochSeconds);
            try {
                catalog.createFolder(name, 0);
                catalog.applyCommand(
                        MailboxCommand.newBuilder().setSubscribe(name).build(), MailboxReply.newBuilder());
            } catch (MailboxException _) {
                // The mailbox has no room for the folder, or for the subscription.
            }
            return findFolder(name);
        }
        return existing;
    }

    private Optional<FolderEntry> findFolder(String name) {
        return Folders.findFolder(CatalogStore.readFolder(state, name), name);
    }

    private int getVerdictFolderId() {
        return Deliveries.selectFolder(delivery).getFolderId();
    }
}

package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.OpenedFolder;
import io.stageflow.mail.proto.FolderOpening;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** STATUS, also as an option of LIST. */
record StatusCommand(
        ImapConnection connection, MailboxClient client, ImapSettings settings, ModSequenceReporter modSequences) {
    private static final Set<String> ITEM_NAMES =
            Set.of("MESSAGES", "RECENT", "UIDNEXT", "UIDVALIDITY", "UNSEEN", "HIGHESTMODSEQ", "APPENDLIMIT", "SIZE");

    List<String> readItems(CommandReader reader) throws IOException {
        List<String> items = reader.readList(reader::readKeyword);
        if (!ITEM_NAMES.containsAll(items)) {
            throw ImapException.createBad("The STATUS item is unknown");
        }
        if (items.contains("HIGHESTMODSEQ")) {
            modSequences.enableCondstore();
        }
        return List.copyOf(new LinkedHashSet<>(items));
    }

    void writeStatus(String name, List<String> items) throws IOException {
        FolderOpening opening = FolderOpening.newBuilder()
                .setName(name)
                .setIncludesSelection(items.contains("RECENT"))
                .build();
        MailboxReply reply = OpenedFolder.openFolder(client, opening).reply();
        connection.writeLine("* STATUS " + settings.getFolderNames().formatName(name) + " "
                + ImapSyntax.formatList(items.stream().map(item -> item + " " + computeValue(item, reply))));
    }

    private long computeValue(String item, MailboxReply reply) {
        FolderState state = reply.getState();
        return switch (item) {
            case "MESSAGES" -> state.getMessageCount();
            case "RECENT" ->
                SequenceSets.countSequences(SequenceSets.computeDifference(
                        SequenceSets.createRange(state.getLastClaimedUid() + 1, state.getLastUid() + 1),
                        FolderUids.collectExpungedUids(reply)));
            case "UIDNEXT" -> state.getLastUid() + 1 - state.getUidBase();
            case "UIDVALIDITY" -> reply.getUidValidity();
            case "UNSEEN" -> state.getMessageCount() - state.getSeenCount();
            case "HIGHESTMODSEQ" -> state.getHighestModSequence();
            case "APPENDLIMIT" -> settings.maxMessageSizeBytes();
            case "SIZE" -> state.getSizeBytes();
            default -> throw new IllegalArgumentException("item=" + item + " is not in ITEM_NAMES");
        };
    }
}

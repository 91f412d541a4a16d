package io.stageflow.mail.imap;

import com.google.protobuf.ByteString;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.ModifiedUids;
import io.stageflow.mail.mailbox.client.OpenedFolder;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A session's view of its selected folder: the messages that the client has been told about. */
final class SelectedFolder {
    /** The two bounds of a range in a {@link SequenceSet}, whose array may be half empty. */
    private static final int RANGE_SIZE_BYTES = 4 * Long.BYTES;

    private static final int BLOCK_OVERHEAD_BYTES = 48;

    /** The encoded SequenceBlocks of the messages up to {@code lastUid}; one to three bytes per message. */
    private record SearchCache(List<ByteString> blocks, long lastUid, long sizeBytes) {
        static final SearchCache EMPTY = new SearchCache(List.of(), 0, 0);
    }

    final MailboxClient client;
    final int folderId;
    final boolean isReadOnly;
    final ModSequenceReporter modSequences;
    UidView view = new UidView(new SequenceSet(), 0);
    FolderState state = FolderState.getDefaultInstance();
    /** The partition's count at the last synchronization. That in {@link #state} follows with the next message. */
    long replayCount;
    /** Messages of the view that no longer exist, because the protocol has not yet allowed an EXPUNGE response. */
    SequenceSet unreportedExpunges = new SequenceSet();

    final SequenceSet recentUids = new SequenceSet();
    private final ImapConnection connection;
    private final SequenceSet ownChangeNumbers = new SequenceSet();
    /** Messages whose flags another session changed, and then this one, since the last synchronization. */
    private SequenceSet contestedUids = new SequenceSet();
    /** Read at the first text search. Any thread can drop it. */
    private volatile SearchCache searchCache = SearchCache.EMPTY;

    /** Whether the last change of flags or read of messages found no change or message that is still to be reported. */
    boolean wasCurrentAtLastReply;

    /** The folder's state after the running command's last reply, if only new messages were unreported then. */
    private @Nullable FolderState stateWithNewMessages;

    /** The query of {@link #startSynchronization} in the running command. */
    private @Nullable CompletableFuture<MailboxReply> earlyChanges;

    private final RecentClaims recentClaims = new RecentClaims(this);
    private @Nullable List<String> announcedKeywords;

    /** Selects the folder and writes the untagged responses of SELECT. */
    SelectedFolder(
            ImapConnection connection,
            ModSequenceReporter modSequences,
            MailboxClient client,
            OpenedFolder opened,
            boolean isReadOnly)
            throws IOException {
        this.connection = connection;
        this.folderId = opened.folderId();
        this.isReadOnly = isReadOnly;
        this.modSequences = modSequences;
        MailboxReply snapshot = opened.reply();
        this.client = new MailboxClient(client.keyedClient(), client.mailbox(), snapshot.getUidValidity());
        announceKeywords(snapshot.getState());
        SequenceSet expungedUids = FolderUids.collectExpungedUids(snapshot);
        recentUids.addAll(SequenceSets.computeDifference(opened.claimedUids(), expungedUids));
        addMessages(snapshot.getState(), expungedUids);
        state = snapshot.getState();
        replayCount = snapshot.getReplayCount();
        if (snapshot.getFirstUnseenUid() != 0) {
            connection.writeLine(
                    "* OK [UNSEEN " + view.findNumber(snapshot.getFirstUnseenUid()) + "] First unseen message");
        }
        connection.writeLine("* OK [UIDVALIDITY " + snapshot.getUidValidity() + "] UIDs are valid");
        connection.writeLine("* OK [UIDNEXT " + getClientUid(state.getLastUid() + 1) + "] Next UID");
        modSequences.startSelection(state);
    }

    /** The base changes only with the UIDVALIDITY, which ends the selection. */
    long getClientUid(long storedUid) {
        return storedUid - state.getUidBase();
    }

    /**
     * Returns the UIDs in the set {@code text} that the folder has assigned, or will skip because a replay may have
     * lost them. A wildcard is the last of those.
     */
    SequenceSet parseAssignedUids(String text) {
        long lastUid = state.getLastUid() + (replayCount - state.getReplayCount()) * FolderUids.REPLAY_UID_GAP;
        String lastUidText = Long.toString(Math.max(1, getClientUid(lastUid)));
        SequenceSet uids = view.parseUidRanges(
                text.replaceAll("(?<![^,:])\\*(?![^,:])", lastUidText), /* isUidSet= */ true, /* isStrict= */ false);
        uids.removeRange(lastUid + 1, Long.MAX_VALUE);
        return uids;
    }

    /** Reports those of the assigned {@code uids} that are not in the view. */
    void writeEarlierExpunges(SequenceSet uids) throws IOException {
        modSequences.writeVanished(
                SequenceSets.computeDifference(uids, view.selectUids(uids)), state.getUidBase(), /* isEarlier= */ true);
    }

    /** The command holds memory for the result until it ends. */
    ModifiedUids readModifiedUids(long changedSince) {
        return ModifiedUids.readUids(client, folderId, changedSince, connection::retainUidSetMemory);
    }

    StateQuery.Builder createQuery() {
        return StateQuery.newBuilder().setFolderId(folderId);
    }

    MailboxCommand.Builder createCommand(List<Long> uids) {
        return MailboxCommand.newBuilder().setFolderId(folderId).addAllUids(uids);
    }

    /** Returns the encoded SequenceBlocks of at least the messages of the view. */
    List<ByteString> getSequenceBlocks() {
        return loadSequenceBlocks(client, state.getLastUid());
    }

    /** Fills the cache of {@link #getSequenceBlocks} on another thread. After a failure, that method reads them. */
    CompletableFuture<?> prefetchSequenceBlocks() {
        long lastUid = state.getLastUid();
        return startRequest(concurrentClient -> loadSequenceBlocks(concurrentClient, lastUid));
    }

    /** Runs {@code request} on another thread. */
    <T> CompletableFuture<T> startRequest(Function<MailboxClient, T> request) {
        connection.resources.admission.load.recordOperation();
        MailboxClient concurrentClient = new MailboxClient(
                ((SessionKeyedClient) client.keyedClient()).delegate(), client.mailbox(), client.uidValidity());
        return CompletableFuture.supplyAsync(() -> request.apply(concurrentClient), Thread::startVirtualThread);
    }

    /** Waits for a result of {@link #startRequest}, and throws as the methods of {@link #client} do. */
    <T> T finishRequest(CompletableFuture<T> result) {
        connection.awaitMailbox(result);
        try {
            return result.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof MailboxException rejection ? rejection : failure;
        }
    }

    private List<ByteString> loadSequenceBlocks(MailboxClient reader, long lastUid) {
        SearchCache cache = searchCache;
        if (cache.lastUid() >= lastUid) {
            return cache.blocks();
        }
        List<ByteString> blocks = new ArrayList<>(cache.blocks());
        reader.extendSequenceBlocks(folderId, blocks, lastUid);
        long sizeBytes = blocks.stream()
                .mapToLong(block -> block.size() + BLOCK_OVERHEAD_BYTES)
                .sum();
        searchCache = new SearchCache(blocks, lastUid, sizeBytes);
        return blocks;
    }

    /** Returns the memory that this selection holds between commands, besides its search cache. */
    long getViewSizeBytes() {
        long rangeCount = (long) recentUids.getRangeCount()
                + unreportedExpunges.getRangeCount()
                + contestedUids.getRangeCount()
                + ownChangeNumbers.getRangeCount();
        return view.getSizeBytes() + rangeCount * RANGE_SIZE_BYTES;
    }

    long getSearchCacheBytes() {
        return searchCache.sizeBytes();
    }

    void dropSearchCache() {
        searchCache = SearchCache.EMPTY;
    }

    void requireWritable() {
        if (isReadOnly) {
            throw ImapException.createNo("[READ-ONLY] The folder was opened with EXAMINE");
        }
    }

    /** Runs a command that changes flags. The caller reports the result, so {@link #synchronize} will not. */
    MailboxReply changeFlags(MailboxCommand.Builder command) throws IOException {
        MailboxReply reply = client.executeCommand(command);
        recentClaims.recordReply(reply);
        reply.getMessagesList().stream()
                .filter(this::hasForeignChange)
                .forEach(message -> contestedUids.add(message.getUid()));
        if (command.hasBulk() && hasUnreportedFlagChange(reply)) {
            // The reply does not tell which messages that change concerned.
            contestedUids.addAll(SequenceSet.fromDeltas(command.getBulk().getUidsList()));
        }
        wasCurrentAtLastReply = isCurrent(reply);
        boolean hasOnlyNewMessages = hasOnlyNewMessages(reply);
        if (reply.getUidsCount() > 0 && (wasCurrentAtLastReply || hasOnlyNewMessages)) {
            FolderState reportedState = wasCurrentAtLastReply ? reply.getState() : state;
            state = state.toBuilder()
                    .setChangeNumber(state.getChangeNumber() + 1)
                    .setHighestModSequence(reportedState.getHighestModSequence())
                    .setMinModSequence(reportedState.getMinModSequence())
                    .build();
            recordSynchronization();
        } else if (reply.getUidsCount() > 0) {
            ownChangeNumbers.add(reply.getState().getChangeNumber() + 1);
        }
        stateWithNewMessages = hasOnlyNewMessages
                ? reply.getState().toBuilder()
                        .setChangeNumber(state.getChangeNumber())
                        .build()
                : null;
        announceKeywords(reply.getState());
        return reply;
    }

    /** Whether another session may have changed flags between the last synchronization and {@code reply}. */
    private boolean hasUnreportedFlagChange(MailboxReply reply) {
        return ownChangeNumbers.findNextAbsent(state.getChangeNumber() + 1)
                <= reply.getState().getLastFlagChangeNumber();
    }

    /** Whether {@link #changeFlags} has met another session's change of the message that is still unreported. */
    boolean isContested(long uid) {
        return contestedUids.contains(uid);
    }

    boolean hasContestedMessages() {
        return !contestedUids.isEmpty();
    }

    /** Whether {@link #synchronize} would have learned nothing at the time of {@code reply}. */
    boolean isCurrent(MailboxReply reply) {
        return reply.getReplayCount() == replayCount
                && reply.getState().getChangeNumber() == state.getChangeNumber()
                && reply.getState().getLastUid() == state.getLastUid();
    }

    /** A skipped or expunged UID advances the change number, so every new UID of such a reply has a message. */
    private boolean hasOnlyNewMessages(MailboxReply reply) {
        FolderState newState = reply.getState();
        return reply.getReplayCount() == replayCount
                && newState.getChangeNumber() == state.getChangeNumber()
                && newState.getReplayCount() == state.getReplayCount()
                && newState.getLastUid() > state.getLastUid()
                && MailboxClient.isReportable(newState);
    }

    /** Called when a command ends or fails. Its reply could lack messages that the next command must include (I8). */
    void discardLastReply() {
        stateWithNewMessages = null;
        earlyChanges = null;
        recentClaims.ignoreFailure();
    }

    /**
     * Starts the requests that {@link #synchronize} will need after the running command's last reply. The command must
     * change nothing afterwards.
     */
    void startSynchronization() {
        if (stateWithNewMessages != null) {
            recentClaims.startClaim(CompletableFuture.completedFuture(stateWithNewMessages));
        } else if (!wasCurrentAtLastReply) {
            long changeNumber = state.getChangeNumber();
            long knownReplayCount = replayCount;
            earlyChanges = startRequest(reader -> readChanges(reader, changeNumber, knownReplayCount));
            recentClaims.startClaim(earlyChanges.thenApply(MailboxReply::getState));
        }
    }

    MailboxReply readMessages(List<Long> batch, boolean includesHeaderExcerpts) throws IOException {
        return recordReply(client.readMessages(folderId, batch, includesHeaderExcerpts));
    }

    /** Learns from the state in the reply to a query what is still to be reported, and returns {@code reply}. */
    MailboxReply recordReply(MailboxReply reply) throws IOException {
        wasCurrentAtLastReply = isCurrent(reply);
        stateWithNewMessages = hasOnlyNewMessages(reply) ? reply.getState() : null;
        announceKeywords(reply.getState());
        return reply;
    }

    /** Includes the messages that the session has not been told about. */
    static SequenceSet createAllUids() {
        return SequenceSets.createRange(1, Long.MAX_VALUE);
    }

    /** Returns the messages of the view that no longer exist now. */
    SequenceSet readUnreportedExpunges() {
        MailboxReply reply = readChanges();
        addUnreportedExpunges(reply, FolderUids.collectExpungedUids(reply));
        return unreportedExpunges;
    }

    private MailboxReply readChanges() {
        return earlyChanges == null
                ? readChanges(client, state.getChangeNumber(), replayCount)
                : finishRequest(earlyChanges);
    }

    /** A replay can take change numbers back, so only a snapshot shows its effect. */
    private MailboxReply readChanges(MailboxClient reader, long changeNumber, long knownReplayCount) {
        MailboxReply reply = reader.runQuery(createQuery().setChangesAfter(changeNumber));
        return reply.getReplayCount() == knownReplayCount || reply.getIsSnapshot()
                ? reply
                : reader.runQuery(createQuery().setSnapshot(true));
    }

    private void addUnreportedExpunges(MailboxReply reply, SequenceSet expungedUids) {
        if (reply.getReplayCount() != replayCount) {
            unreportedExpunges.addAll(
                    view.selectUids(SequenceSets.createRange(reply.getState().getLastUid() + 1, Long.MAX_VALUE)));
        }
        if (!expungedUids.isEmpty()) {
            unreportedExpunges.addAll(SequenceSets.computeIntersection(expungedUids, view.copyUids()));
        }
    }

    /**
     * Reports new messages, changed flags and, if {@code mayExpunge} is set, expunged messages. It needs no query if
     * the running command's last reply has shown only new messages.
     */
    void synchronize(boolean mayExpunge) throws IOException {
        try {
            reportChanges(
                    stateWithNewMessages == null
                            ? readChanges()
                            : MailboxReply.newBuilder()
                                    .setState(stateWithNewMessages)
                                    .setReplayCount(replayCount)
                                    .build(),
                    mayExpunge);
        } catch (MailboxException rejection) {
            throw createSelectionFailure(rejection);
        } finally {
            discardLastReply();
        }
    }

    /** Returns the exception that ends a session whose folder has rejected a query. */
    static IOException createSelectionFailure(MailboxException rejection) {
        return new IOException("The selected folder was deleted, or its UIDVALIDITY has changed", rejection);
    }

    private void reportChanges(MailboxReply reply, boolean mayExpunge) throws IOException {
        announceKeywords(reply.getState());
        SequenceSet expungedUids = FolderUids.collectExpungedUids(reply);
        if (reply.getReplayCount() != replayCount || reply.getState().getChangeNumber() > state.getChangeNumber()) {
            if (reply.getState().getLastUid() > state.getLastUid()) {
                recentClaims.startClaim(CompletableFuture.completedFuture(reply.getState()));
            }
            reportFlagChanges(reply);
            addUnreportedExpunges(reply, expungedUids);
        }

        if (mayExpunge && !unreportedExpunges.isEmpty()) {
            long previousRecentCount = SequenceSets.countSequences(recentUids);
            writeExpunges();
            unreportedExpunges.listRanges().forEach(range -> recentUids.removeRange(range.start(), range.end()));
            long recentCount = SequenceSets.countSequences(recentUids);
            if (recentCount != previousRecentCount) {
                connection.writeLine("* " + recentCount + " RECENT");
            }
            view = new UidView(SequenceSets.computeDifference(view.copyUids(), unreportedExpunges), state.getUidBase());
            unreportedExpunges = new SequenceSet();
        }
        if (reply.getState().getLastUid() > state.getLastUid()) {
            addMessages(reply.getState(), expungedUids);
        }
        state = reply.getState();
        ownChangeNumbers.removeRange(
                1, reply.getReplayCount() == replayCount ? state.getChangeNumber() + 1 : Long.MAX_VALUE);
        replayCount = reply.getReplayCount();
        contestedUids = new SequenceSet();
        recordSynchronization();
    }

    private void recordSynchronization() {
        if (unreportedExpunges.isEmpty()) {
            modSequences.recordSynchronization(state);
        }
    }

    private void writeExpunges() throws IOException {
        if (modSequences.isQresyncEnabled()) {
            modSequences.writeVanished(unreportedExpunges, state.getUidBase(), /* isEarlier= */ false);
            return;
        }
        for (SequenceSet.Range range : unreportedExpunges.listRanges().reversed()) {
            for (long uid = range.end() - 1; uid >= range.start(); uid--) {
                connection.writeLine("* " + view.findNumber(uid) + " EXPUNGE");
            }
        }
    }

    void writeFlags(MailboxReply reply, boolean includesUid) throws IOException {
        for (StoredMessage message : reply.getMessagesList()) {
            writeChange(message, includesUid, "FLAGS " + formatFlags(reply.getState(), message) + " ");
        }
    }

    /** {@code flagsItem} is empty or ends with a space. It may be empty only if the session reports mod-sequences. */
    void writeChange(StoredMessage message, boolean includesUid, String flagsItem) throws IOException {
        boolean includesModSequence = modSequences.reportsModSequences();
        String items = (includesUid || includesModSequence ? "UID " + getClientUid(message.getUid()) + " " : "")
                + flagsItem
                + (includesModSequence ? "MODSEQ " + modSequences.formatModSequence(message.getModSequence()) : "");
        connection.writeLine("* " + view.findNumber(message.getUid()) + " FETCH (" + items.stripTrailing() + ")");
    }

    String formatFlags(FolderState folder, StoredMessage message) {
        // A resynchronization calls this for every message of the folder, so it uses no stream.
        StringJoiner names = new StringJoiner(" ", "(", ")");
        for (SystemFlag flag : SystemFlag.values()) {
            if (flag.isSetOn(message)) {
                names.add(flag.imapName);
            }
        }
        if (recentUids.contains(message.getUid())) {
            names.add("\\Recent");
        }
        if (message.getKeywordMask() != 0) {
            Keywords.listKeywords(folder, message.getKeywordMask()).forEach(names::add);
        }
        return names.toString();
    }

    private void reportFlagChanges(MailboxReply reply) throws IOException {
        if (!reply.getIsSnapshot()) {
            SequenceSet flaggedUids = new SequenceSet();
            for (int index = 0; index < reply.getChangesCount(); index++) {
                if (!ownChangeNumbers.contains(state.getChangeNumber() + index + 1)) {
                    flaggedUids.addAll(
                            SequenceSet.fromDeltas(reply.getChanges(index).getFlaggedUidsList()));
                }
            }
            reportFlags(SequenceSets.computeIntersection(flaggedUids, view.copyUids()), _ -> true);
        } else if (reply.getReplayCount() != replayCount) {
            // Changes that the client knows may have been lost.
            reportFlags(view.copyUids(), _ -> true);
        } else if (hasUnreportedFlagChange(reply)) {
            reportFlags(
                    view.copyUids(), message -> hasForeignChange(message) || contestedUids.contains(message.getUid()));
        }
    }

    /** Whether the last change of the flags is another session's, and later than the last synchronization. */
    private boolean hasForeignChange(StoredMessage message) {
        return message.getChangeNumber() > state.getChangeNumber()
                && !ownChangeNumbers.contains(message.getChangeNumber());
    }

    private void reportFlags(SequenceSet uids, Predicate<StoredMessage> isChanged) throws IOException {
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxReply reply = readMessages(batches.next(), /* includesHeaderExcerpts= */ false);
            List<StoredMessage> changed =
                    reply.getMessagesList().stream().filter(isChanged).toList();
            writeFlags(reply.toBuilder().clearMessages().addAllMessages(changed).build(), true);
        }
    }

    private void addMessages(FolderState newState, SequenceSet expungedUids) throws IOException {
        SequenceSet newUids = SequenceSets.computeDifference(
                SequenceSets.createRange(state.getLastUid() + 1, newState.getLastUid() + 1), expungedUids);
        recentUids.addAll(SequenceSets.computeIntersection(newUids, recentClaims.collectRecentUids(newState)));
        SequenceSet uids = view.copyUids();
        uids.addAll(newUids);
        view = new UidView(uids, newState.getUidBase());
        connection.writeLine("* " + view.getMessageCount() + " EXISTS");
        connection.writeLine("* " + SequenceSets.countSequences(recentUids) + " RECENT");
    }

    private void announceKeywords(FolderState folder) throws IOException {
        if (!folder.getKeywordsList().equals(announcedKeywords)) {
            announcedKeywords = folder.getKeywordsList();
            StringJoiner flags = new StringJoiner(" ");
            for (SystemFlag flag : SystemFlag.values()) {
                flags.add(flag.imapName);
            }
            announcedKeywords.forEach(flags::add);
            connection.writeLine("* FLAGS (" + flags + ")");
            connection.writeLine("* OK [PERMANENTFLAGS (" + (isReadOnly ? "" : flags + " \\*") + ")] Flags");
        }
    }
}

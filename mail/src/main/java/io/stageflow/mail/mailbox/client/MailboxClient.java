package io.stageflow.mail.mailbox.client;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.SequenceBlock;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.UidRanges;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Commands and linearizable queries on one mailbox. The methods block, except {@link #awaitChange} and
 * {@link #readUsage}. They throw {@link MailboxException}, or a {@code CompletionException} with the cause
 * {@link UnavailableException}.
 *
 * @param uidValidity if not 0, operations on a folder's messages fail unless the folder has this UIDVALIDITY
 * @param requiredName if not empty, they also fail unless the folder has this name
 */
public record MailboxClient(KeyedClient keyedClient, String mailbox, long uidValidity, String requiredName) {

    private static final Duration RENAME_RETRY_DELAY = Duration.ofMillis(200);

    /** How long a rename waits for a deletion without progress. It exceeds a request's timeout. */
    private static final Duration DELETION_STALL_TIMEOUT = Duration.ofSeconds(15);

    private static final StateQuery USAGE_QUERY =
            StateQuery.newBuilder().setUsage(true).build();

    public MailboxClient(KeyedClient keyedClient, String mailbox) {
        this(keyedClient, mailbox, 0);
    }

    public MailboxClient(KeyedClient keyedClient, String mailbox, long uidValidity) {
        this(keyedClient, mailbox, uidValidity, "");
    }

    public MailboxClient withRequiredName(String name) {
        return new MailboxClient(keyedClient, mailbox, uidValidity, name);
    }

    public MailboxReply executeCommand(MailboxCommand.Builder command) {
        command.setUidValidity(uidValidity)
                .setRequiredName(requiredName)
                .setEpochSeconds(Instant.now().getEpochSecond());
        return sendRequest(
                () -> keyedClient.executeCommand(mailbox, command.build().toByteArray()));
    }

    /** First finishes a recorded COPY or MOVE that involves the request's folder. */
    private MailboxReply sendRequest(Supplier<CompletableFuture<byte[]>> request) {
        while (true) {
            try {
                return decodeReply(TimeSlice.awaitResult(request.get()));
            } catch (MailboxException rejection) {
                if (rejection.getStatus() != MailboxReply.Status.TRANSFER_UNFINISHED) {
                    throw rejection;
                }
                new TransferCommands(this).finishCurrentTransfer();
            }
        }
    }

    /**
     * The first query of an unused INBOX or Junk assigns its UIDVALIDITY. Any query renumbers a folder whose UIDs are
     * exhausted. No reply has a copy that a failing COPY could still remove.
     */
    public MailboxReply runQuery(StateQuery.Builder query) {
        while (true) {
            MailboxReply reply = sendQueryAndKeepCopies(query);
            if (reply.getLacksUidValidity()) {
                // This command changes nothing else.
                executeCommand(MailboxCommand.newBuilder()
                        .setFolderId(query.getFolderId())
                        .setClaimRecentUpToUid(0));
            } else if (!UidRenumbering.isExhausted(reply.getState())
                    || !UidRenumbering.advanceRenumbering(this, query.getFolderId())) {
                return reply;
            }
        }
    }

    /** Whether {@link #runQuery} would return {@code state} as it is. The state in a command's reply need not be. */
    public static boolean isReportable(FolderState state) {
        return state.getPendingCopiesCount() == 0 && !UidRenumbering.isExhausted(state);
    }

    /** Returns a reply whose copies are all permanent. It does not wait for COPY commands that start later. */
    private MailboxReply sendQueryAndKeepCopies(StateQuery.Builder query) {
        MailboxReply reply = sendQuery(query);
        while (reply.getState().getPendingCopiesCount() > 0) {
            FolderState state = reply.getState();
            state.getPendingCopiesList()
                    .forEach(copy -> abortCopy(query.getFolderId(), copy.getCopyId(), /* keepsCopies= */ true));
            MailboxReply nextReply = sendQuery(query);
            if (nextReply.getState().getPendingCopiesCount() > 0
                    && nextReply.getState().getCopyRemovalCount() == state.getCopyRemovalCount()
                    && nextReply.getReplayCount() == reply.getReplayCount()) {
                return reply.toBuilder()
                        .setState(state.toBuilder().clearPendingCopies())
                        .build();
            }
            reply = nextReply;
        }
        return reply;
    }

    /**
     * Deletes the folder's record of an unfinished COPY. It removes the copies too, except with {@code keepsCopies} if
     * their removal has not begun. Returns false if there was no record whose copies to remove.
     */
    public boolean abortCopy(int folderId, long copyId, boolean keepsCopies) {
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(folderId);
        command.getAbortCopyBuilder().setCopyId(copyId).setKeepsCopies(keepsCopies);
        boolean hasRemovalBegun = false;
        try {
            while (executeCommand(command).getIsIncomplete()) {
                hasRemovalBegun = true;
            }
            return true;
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_COPY) {
                throw rejection;
            }
            return hasRemovalBegun;
        }
    }

    /** Returns all names, which can take megabytes. */
    public FolderCatalog readCatalog() {
        return runQuery(StateQuery.newBuilder().setCatalog(true)).getCatalog();
    }

    public MailboxReply readState(int folderId) {
        return runQuery(StateQuery.newBuilder().setFolderId(folderId).setState(true));
    }

    /** Like {@link #readState}, but assigns no UIDVALIDITY. */
    public MailboxReply peekState(int folderId) {
        return sendQuery(StateQuery.newBuilder().setFolderId(folderId).setState(true));
    }

    MailboxReply sendQuery(StateQuery.Builder query) {
        return sendRequest(() -> keyedClient.runQuery(
                mailbox, query.setRequiredName(requiredName).build().toByteArray()));
    }

    /** Returns nothing if the partition's stage version lacks the query. */
    Optional<MailboxReply> sendQueryIfSupported(StateQuery.Builder query) {
        try {
            return Optional.of(sendQuery(query));
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.UNSUPPORTED) {
                throw rejection;
            }
            return Optional.empty();
        }
    }

    MailboxReply sendQueryOrCommand(StateQuery.Builder query, MailboxCommand.Builder command) {
        command.setEpochSeconds(Instant.now().getEpochSecond());
        return sendRequest(() -> keyedClient.runQueryOrCommand(
                mailbox, query.build().toByteArray(), command.build().toByteArray()));
    }

    public Optional<FolderEntry> findFolder(String name) {
        return Folders.findFolder(readExcerpt(name), name);
    }

    public int findFolderId(String name, MailboxReply.Status statusIfAbsent) {
        return findFolder(name)
                .orElseThrow(() -> new MailboxException(statusIfAbsent))
                .getFolderId();
    }

    /** Returns the number of names that {@link #readCatalog} would return. */
    public int countNames() {
        FolderCatalog excerpt =
                runQuery(StateQuery.newBuilder().setFolderName("")).getCatalog();
        return excerpt.getOmittedFolderCount() + excerpt.getOmittedSubscriptionCount();
    }

    private FolderCatalog readExcerpt(String name) {
        return Folders.isPermanent(name)
                ? FolderCatalog.getDefaultInstance()
                : runQuery(StateQuery.newBuilder().setFolderName(name)).getCatalog();
    }

    /** Like {@link #readUsage}, but the result may lack recent changes. */
    public CompletableFuture<FolderState> readStaleUsage() {
        return keyedClient
                .runStaleQuery(mailbox, USAGE_QUERY.toByteArray())
                .thenApply(reply -> decodeReply(reply).getState());
    }

    /** Returns the message count and the size of all folders together. */
    public CompletableFuture<FolderState> readUsage() {
        return keyedClient
                .runQuery(mailbox, USAGE_QUERY.toByteArray())
                .thenApply(reply -> decodeReply(reply).getState());
    }

    /** Completes when the folder's state may differ from {@code knownState}. */
    public CompletableFuture<Void> awaitChange(int folderId, FolderState knownState) {
        return keyedClient.watchKey(
                mailbox,
                StateQuery.newBuilder()
                        .setFolderId(folderId)
                        .setWatchedState(true)
                        .build()
                        .toByteArray(),
                MailboxReply.newBuilder()
                        .setState(knownState)
                        .setUidValidity(uidValidity)
                        .build()
                        .toByteArray());
    }

    /** Returns the messages among {@code uids} that have the Deleted flag. */
    public SequenceSet readDeletedUids(int folderId, SequenceSet uids) {
        return SequenceSets.computeIntersection(uids, FlagQueries.readFlaggedUids(this, folderId, SystemFlag.DELETED));
    }

    /** Expunges the folder's messages in batches, including those that arrive meanwhile. The last batch deletes it. */
    public void deleteFolder(String name) {
        int folderId = Folders.requireDeletable(readExcerpt(name), name).getFolderId();
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setDeleteFolder(name).setDeletedFolderId(folderId);
        Iterator<List<Long>> batches = Collections.emptyIterator();
        try {
            do {
                if (!batches.hasNext()) {
                    batches = FolderUids.splitBatches(readUids(folderId)).iterator();
                }
                command.clearUids().addAllUids(batches.hasNext() ? batches.next() : List.of());
            } while (executeCommand(command).getIsIncomplete());
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.FOLDER_NOT_EMPTY) {
                throw rejection;
            }
            // During a rolling upgrade, the partition has a stage version that deletes only empty folders.
            expungeMessages(folderId, readUids(folderId), false);
            executeCommand(MailboxCommand.newBuilder().setDeleteFolder(name));
        }
    }

    /** Renames a folder and its descendants. If one of them is being deleted, it waits for the end of that. */
    public void renameFolder(String name, String newName) {
        renameFolder(name, newName, System::nanoTime);
    }

    public void renameFolder(String name, String newName, LongSupplier nanoClock) {
        MailboxCommand.Builder command = MailboxCommand.newBuilder();
        command.getRenameFolderBuilder().setName(name).setNewName(newName);
        long knownBatchCount = 0;
        long progressNanos = 0;
        while (true) {
            long batchCount = executeCommand(command).getDeletionBatchCount();
            if (batchCount == 0) {
                return;
            }
            if (batchCount != knownBatchCount) {
                knownBatchCount = batchCount;
                progressNanos = nanoClock.getAsLong();
            } else if (nanoClock.getAsLong() - progressNanos >= DELETION_STALL_TIMEOUT.toNanos()) {
                command.setStalledDeletionBatchCount(batchCount);
            }
            LockSupport.parkNanos(RENAME_RETRY_DELAY.toNanos());
        }
    }

    public void expungeMessages(int folderId, SequenceSet uids, boolean requiresDeletedFlag) {
        FolderUids.splitBatches(uids).forEach(batch -> expungeBatch(folderId, batch, requiresDeletedFlag));
    }

    public MailboxReply expungeBatch(int folderId, List<Long> batch, boolean requiresDeletedFlag) {
        return executeCommand(MailboxCommand.newBuilder()
                .setFolderId(folderId)
                .addAllUids(batch)
                .setExpungeIfDeleted(requiresDeletedFlag));
    }

    /** Returns the folder's state and those messages of one batch that still exist. */
    public MailboxReply readMessages(int folderId, List<Long> batch) {
        return readMessages(folderId, batch, /* includesHeaderExcerpts= */ false);
    }

    public MailboxReply readMessages(int folderId, List<Long> batch, boolean includesHeaderExcerpts) {
        SequenceSet uids = new SequenceSet();
        batch.forEach(uids::add);
        return runQuery(StateQuery.newBuilder()
                .setFolderId(folderId)
                .setMessages(UidRanges.newBuilder()
                        .addAllDeltas(uids.toDeltas())
                        .setIncludesHeaderExcerpts(includesHeaderExcerpts)));
    }

    public SequenceSet readUids(int folderId) {
        return FolderUids.collectExistingUids(
                runQuery(StateQuery.newBuilder().setFolderId(folderId).setSnapshot(true)));
    }

    /** Extends {@code blocks} to the output sequences of at least the messages up to {@code lastUid}. */
    public void extendSequenceBlocks(int folderId, List<ByteString> blocks, long lastUid) {
        extendBlocks(blocks, lastUid, StateQuery.newBuilder().setFolderId(folderId)::setSequencesFromUid);
    }

    /** Returns the encoded blocks with the sizes of the messages up to {@code lastUid}. */
    List<ByteString> readSizeBlocks(int folderId, long lastUid) {
        List<ByteString> blocks = new ArrayList<>();
        extendBlocks(blocks, lastUid, StateQuery.newBuilder().setFolderId(folderId)::setSizesFromUid);
        return blocks;
    }

    private void extendBlocks(List<ByteString> blocks, long lastUid, LongFunction<StateQuery.Builder> createQuery) {
        // The last block may have been incomplete.
        long startUid = blocks.isEmpty() ? 1 : decodeBlock(blocks.removeLast()).getFirstUid();
        for (long uid = startUid;
                uid <= lastUid;
                uid = decodeBlock(blocks.getLast()).getFirstUid() + FolderUids.BATCH_SIZE) {
            MailboxReply reply = runQuery(createQuery.apply(uid));
            if (reply.getSequenceBlocksCount() == 0) {
                break;
            }
            blocks.addAll(reply.getSequenceBlocksList());
        }
    }

    public static SequenceBlock decodeBlock(ByteString block) {
        return Codec.decodeTrusted(SequenceBlock::parseFrom, block.toByteArray());
    }

    private MailboxReply decodeReply(byte[] encodedReply) {
        MailboxReply reply = Codec.decodeTrusted(MailboxReply::parseFrom, encodedReply);
        if (reply.getStatus() != MailboxReply.Status.OK) {
            throw new MailboxException(reply.getStatus());
        }
        if (uidValidity != 0 && reply.getUidValidity() != 0 && reply.getUidValidity() != uidValidity) {
            throw new MailboxException(MailboxReply.Status.UID_VALIDITY_CHANGED);
        }
        return reply;
    }
}

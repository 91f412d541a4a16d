package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Claims the Recent flag of a selected folder's new messages. A claim can start before the session reports them, so
 * that it overlaps with the command's other requests. The session's thread owns it.
 */
final class RecentClaims {
    /** The session got the UIDs above {@code previousLastUid}, up to {@code lastUid}. */
    private record Claim(long previousLastUid, long lastUid) {
        static final Claim NONE = new Claim(0, 0);

        SequenceSet getUids() {
            return previousLastUid < lastUid
                    ? SequenceSets.createRange(previousLastUid + 1, lastUid + 1)
                    : new SequenceSet();
        }
    }

    private final SelectedFolder folder;
    private @Nullable CompletableFuture<Claim> earlyClaim;

    /** The unreported UIDs that the session has claimed. */
    private SequenceSet claimedUids = new SequenceSet();

    /** The bound of the last claim since new messages were reported, or 0. */
    private long lastClaimedUid;

    RecentClaims(SelectedFolder folder) {
        this.folder = folder;
    }

    /** Claims the messages of {@code state} on another thread, unless {@code state} fails or a claim has started. */
    void startClaim(CompletableFuture<FolderState> state) {
        if (!folder.isReadOnly && earlyClaim == null) {
            long ownClaimedUid = lastClaimedUid;
            earlyClaim = folder.startRequest(client -> {
                FolderState knownState = state.exceptionally(_ -> FolderState.getDefaultInstance())
                        .join();
                return sendClaim(
                        client, Math.max(ownClaimedUid, knownState.getLastClaimedUid()), knownState.getLastUid());
            });
        }
    }

    /** Takes over the UIDs that a command with {@code claims_recent} has claimed. */
    void recordReply(MailboxReply reply) {
        if (reply.getFirstClaimedUid() != 0) {
            recordClaim(
                    new Claim(reply.getFirstClaimedUid() - 1, reply.getState().getLastUid()));
        }
    }

    private void recordClaim(Claim claim) {
        claimedUids.addAll(claim.getUids());
        lastClaimedUid = Math.max(lastClaimedUid, claim.lastUid());
    }

    /** Called when a command ends. A later command takes over the result of its claim, but not its failure. */
    void ignoreFailure() {
        if (earlyClaim != null) {
            earlyClaim = earlyClaim.exceptionally(_ -> Claim.NONE);
        }
    }

    /** Claims the remaining messages of {@code state}, and returns the new UIDs that are recent for this session. */
    SequenceSet collectRecentUids(FolderState state) {
        if (folder.isReadOnly) {
            return new Claim(state.getLastClaimedUid(), state.getLastUid()).getUids();
        }
        CompletableFuture<Claim> startedClaim = earlyClaim;
        earlyClaim = null;
        if (startedClaim != null) {
            recordClaim(folder.finishRequest(startedClaim));
        }
        recordClaim(sendClaim(folder.client, Math.max(lastClaimedUid, state.getLastClaimedUid()), state.getLastUid()));
        SequenceSet recentUids = claimedUids;
        claimedUids = new SequenceSet();
        lastClaimedUid = 0;
        return recentUids;
    }

    private Claim sendClaim(MailboxClient client, long knownClaimedUid, long lastUid) {
        return knownClaimedUid >= lastUid
                ? Claim.NONE
                : new Claim(
                        client.executeCommand(folder.createCommand(List.of()).setClaimRecentUpToUid(lastUid))
                                .getState()
                                .getLastClaimedUid(),
                        lastUid);
    }
}

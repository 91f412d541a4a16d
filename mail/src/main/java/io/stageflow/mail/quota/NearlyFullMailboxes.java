package io.stageflow.mail.quota;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.mail.proto.QuotaGossip;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import org.slf4j.LoggerFactory;

/**
 * The mailboxes that any node has found close to their quota, as a grow-only set of hashes in at most 2 MiB. A false
 * positive costs one read per RCPT. Thread-safe.
 */
final class NearlyFullMailboxes {
    private static final int HASH_MASK = (1 << 24) - 1;
    private static final int MAX_NEW_HASH_COUNT = 4096;
    private static final int REPEATED_HASH_COUNT = 1024;

    private final BitSet hashes = new BitSet();
    private final QuotaGossip.Builder nextGossip = QuotaGossip.newBuilder();
    private int lastRepeatedHash = -1;

    synchronized boolean containsMailbox(String mailbox) {
        return hashes.get(computeHash(mailbox));
    }

    synchronized void addMailbox(String mailbox) {
        addHash(computeHash(mailbox));
    }

    /** Returns the new hashes, and the next of the old ones for nodes that have restarted or missed them. */
    synchronized byte[] createGossip() {
        for (int count = 0; count < REPEATED_HASH_COUNT; count++) {
            lastRepeatedHash = hashes.nextSetBit(lastRepeatedHash + 1);
            if (lastRepeatedHash < 0) {
                break;
            }
            nextGossip.addMailboxHashes(lastRepeatedHash);
        }
        byte[] gossip = nextGossip.build().toByteArray();
        nextGossip.clear();
        return gossip;
    }

    synchronized void mergeGossip(byte[] gossip) {
        try {
            QuotaGossip.parseFrom(gossip).getMailboxHashesList().forEach(hash -> addHash(hash & HASH_MASK));
        } catch (InvalidProtocolBufferException failure) {
            LoggerFactory.getLogger(NearlyFullMailboxes.class)
                    .warn("Ignoring malformed quota gossip: {}", failure.getMessage());
        }
    }

    private void addHash(int hash) {
        if (!hashes.get(hash) && nextGossip.getMailboxHashesCount() < MAX_NEW_HASH_COUNT) {
            nextGossip.addMailboxHashes(hash);
        }
        hashes.set(hash);
    }

    private static int computeHash(String mailbox) {
        return HashCommon.mix(mailbox.hashCode()) & HASH_MASK;
    }
}

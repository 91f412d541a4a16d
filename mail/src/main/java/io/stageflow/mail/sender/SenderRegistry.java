package io.stageflow.mail.sender;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.SenderGossip;
import io.stageflow.mail.proto.SenderHistory;
import io.stageflow.mail.proto.SenderRule;
import io.stageflow.mail.proto.SmtpAction;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a node knows about senders: rules, reputation and admission counts, in at most 16 MiB. Thread-safe. */
public final class SenderRegistry {
    public static final int FORMAT_VERSION = 1;

    /** One sender. The verdict counts are recent and shared; the admission counts are this node's since its start. */
    public record Report(
            String sender,
            SenderClass senderClass,
            int hamCount,
            int spamCount,
            long admittedCount,
            long refusedCount) {
        /** Adds another node's admission counts, and keeps the history with more verdicts. */
        public Report mergeReport(Report other) {
            Report longer = other.hamCount + other.spamCount > hamCount + spamCount ? other : this;
            return new Report(
                    sender,
                    longer.senderClass,
                    longer.hamCount,
                    longer.spamCount,
                    admittedCount + other.admittedCount,
                    refusedCount + other.refusedCount);
        }
    }

    /**
     * A table that evicts younger entries passes on no single refusal or verdict of a partner. More of them would only
     * make all nodes forget senders before those return. See {@code journal/sender-gossip.md}.
     */
    static final int MIN_RETENTION_SECONDS = 600;

    private static final int MAX_COUNTED_SENDER_COUNT = 12_000;
    private static final int MAX_SHARED_ADDRESS_COUNT = 1000;
    private static final int MAX_SHARED_NETWORK_COUNT = 800;
    private static final long ONE_ADMISSION = 1L << Integer.SIZE;

    /** Just below the shortest retry delay of common mail queues. Most spam sources never return. */
    private static final int MIN_RETRY_WAIT_SECONDS = 50;

    private final List<IpRange> trustedRelays;
    private final InstantSource clock;
    private final SenderRules rules = new SenderRules();
    private final ReputationTable addresses = new ReputationTable(49_000, 1);
    private final ReputationTable networks = new ReputationTable(49_000, 8);
    private final RefusalTable refusals = new RefusalTable();
    /** Admitted messages in the high 32 bits and refusals in the low 32 bits, in LRU order. */
    private final SenderMap countsBySender = new SenderMap();

    private volatile @Nullable DnsBlocklists blocklists;

    public SenderRegistry(List<IpRange> trustedRelays, InstantSource clock) {
        this.trustedRelays = List.copyOf(trustedRelays);
        this.clock = clock;
    }

    /** Subscribes to the verdicts of the score stage and starts gossip. */
    public void attachRuntime(GraphRuntime<Envelope> runtime) {
        runtime.<Envelope, Delivery>addOutputListener(MailGraph.SCORE_STAGE, (envelope, delivery) -> {
            if (!envelope.getFindings().getHasFailed()) {
                recordVerdict(IpRange.fromBytes(envelope.getClientAddress().toByteArray()), delivery.getIsJunk());
            }
        });
        startGossip(runtime);
    }

    /** Counts the mail that Rspamd rejects before the reply as spam, because it never reaches the score stage. */
    public void recordRejections(GraphRuntime<Envelope> runtime) {
        runtime.<Envelope, Envelope>addOutputListener(MailGraph.SCAN_STAGE, (input, scanned) -> {
            if (input.getIsBeforeReply() && scanned.getFindings().getSmtpAction() == SmtpAction.REJECT) {
                recordVerdict(IpRange.fromBytes(input.getClientAddress().toByteArray()), /* isSpam= */ true);
            }
        });
    }

    void startGossip(GraphRuntime<?> runtime) {
        runtime.shareState("senders", this::createGossip, this::mergeGossip);
        runtime.shareState("refusals", this::createRefusalGossip, this::mergeGossip);
    }

    public void setBlocklists(DnsBlocklists blocklists) {
        this.blocklists = blocklists;
    }

    /** Returns a future that succeeds once the class of an address reflects the blocklists, or their timeout. */
    CompletableFuture<Void> lookUpSender(long addressHigh, long addressLow) {
        DnsBlocklists lists = blocklists;
        return lists == null || classifySender(addressHigh, addressLow) == SenderClass.TRUSTED
                ? CompletableFuture.completedFuture(null)
                : lists.lookUpAddress(new IpRange(addressHigh, addressLow, IpRange.ADDRESS_BIT_COUNT));
    }

    public SenderRules getRules() {
        return rules;
    }

    public synchronized int getHistoryCount() {
        return addresses.getSize() + networks.getSize();
    }

    public synchronized Report describeSender(IpRange address) {
        long key = SenderKeys.createKey(address);
        SenderHistory history = addresses.describeKey(key, getEpochSecond());
        long counts = countsBySender.get(key);
        return new Report(
                SenderKeys.toRange(key).toString(),
                classifySender(address.high(), address.low()),
                history.getHamCount(),
                history.getSpamCount(),
                counts / ONE_ADMISSION,
                counts % ONE_ADMISSION);
    }

    /** Returns the recent senders with the most attempts on this node. */
    public List<Report> listSenders(int maxCount) {
        Long2LongLinkedOpenHashMap counts;
        synchronized (this) {
            counts = countsBySender.clone();
        }
        return counts.long2LongEntrySet().stream()
                .sorted(Comparator.comparingLong(
                        entry -> -(entry.getLongValue() / ONE_ADMISSION + entry.getLongValue() % ONE_ADMISSION)))
                .limit(maxCount)
                .map(entry -> describeSender(SenderKeys.toRange(entry.getLongKey())))
                .toList();
    }

    synchronized SenderClass classifySender(long addressHigh, long addressLow) {
        SenderRule.Action action = rules.findAction(addressHigh, addressLow);
        if (action == SenderRule.Action.BLOCK) {
            return SenderClass.BLOCKED;
        }
        if (action == SenderRule.Action.ALLOW || IpRange.isInAnyRange(trustedRelays, addressHigh, addressLow)) {
            return SenderClass.TRUSTED;
        }
        DnsBlocklists lists = blocklists;
        if (lists != null && lists.isListed(new IpRange(addressHigh, addressLow, IpRange.ADDRESS_BIT_COUNT))) {
            return lists.getListedClass();
        }
        long key = SenderKeys.createKey(addressHigh, addressLow);
        long epochSecond = getEpochSecond();
        // A new sender misses the processor's cache in each table. The misses overlap only before the first probe.
        addresses.prefetchKey(key);
        networks.prefetchKey(SenderKeys.getNetworkKey(key));
        refusals.prefetchKey(key);
        countsBySender.prefetchKey(key);
        SenderClass senderClass = classifyVerdicts(key, epochSecond);
        return isRetryEvidence(senderClass, key, epochSecond)
                        && refusals.getWaitSeconds(key, epochSecond) >= MIN_RETRY_WAIT_SECONDS
                ? SenderClass.PROBATIONARY
                : senderClass;
    }

    /** Whether a return after a refusal would raise the class. Any verdict on the sender is better evidence. */
    private boolean isRetryEvidence(SenderClass senderClass, long key, long epochSecond) {
        return (senderClass == SenderClass.UNKNOWN || senderClass == SenderClass.SUSPECTED)
                && !addresses.hasVerdicts(key, epochSecond);
    }

    private void recordRefusal(long key, long epochSecond) {
        SenderClass senderClass = classifyVerdicts(key, epochSecond);
        if (isRetryEvidence(senderClass, key, epochSecond)) {
            refusals.recordRefusal(key, senderClass == SenderClass.SUSPECTED, /* isLocal= */ true, epochSecond);
        }
    }

    /** Returns the time since a sender was first refused while it had no history, or 0. */
    synchronized int getWaitSeconds(long senderKey) {
        return refusals.getWaitSeconds(senderKey, getEpochSecond());
    }

    private SenderClass classifyVerdicts(long key, long epochSecond) {
        SenderClass addressClass = addresses.classifyKey(key, epochSecond);
        // A mixed history of its own keeps a sender from inheriting the class of its network.
        if (addressClass != SenderClass.PROBATIONARY
                && (addressClass != SenderClass.UNKNOWN || addresses.hasVerdicts(key, epochSecond))) {
            return addressClass;
        }
        SenderClass networkClass = networks.classifyKey(SenderKeys.getNetworkKey(key), epochSecond);
        return addressClass == SenderClass.UNKNOWN || networkClass == SenderClass.GOOD ? networkClass : addressClass;
    }

    synchronized void countAttempt(long senderKey, boolean isAdmitted) {
        if (!isAdmitted) {
            recordRefusal(senderKey, getEpochSecond());
        }
        countsBySender.putAndMoveToLast(
                senderKey, (countsBySender.get(senderKey) + (isAdmitted ? ONE_ADMISSION : 1)) & Long.MAX_VALUE);
        if (countsBySender.size() > MAX_COUNTED_SENDER_COUNT) {
            countsBySender.removeFirstLong();
        }
    }

    synchronized void recordVerdict(IpRange address, boolean isSpam) {
        long key = SenderKeys.createKey(address);
        long epochSecond = getEpochSecond();
        addresses.recordVerdict(key, isSpam, epochSecond);
        networks.recordVerdict(SenderKeys.getNetworkKey(key), isSpam, epochSecond);
    }

    synchronized byte[] createGossip() {
        SenderGossip gossip = SenderGossip.newBuilder()
                .addAllAddresses(addresses.takeUnsharedHistories(MAX_SHARED_ADDRESS_COUNT))
                .addAllNetworks(networks.takeUnsharedHistories(MAX_SHARED_NETWORK_COUNT))
                .addAllRules(rules.exportRules())
                .setFormatVersion(FORMAT_VERSION)
                .build();
        return gossip.getAddressesCount() + gossip.getNetworksCount() + gossip.getRulesCount() == 0
                ? new byte[0]
                : gossip.toByteArray();
    }

    synchronized byte[] createRefusalGossip() {
        SenderGossip.Builder gossip = SenderGossip.newBuilder().setFormatVersion(FORMAT_VERSION);
        refusals.takeUnsharedKeys(false, gossip::addRefusedKeys);
        refusals.takeUnsharedKeys(true, gossip::addRefusedSuspectedKeys);
        return gossip.getRefusedKeysCount() + gossip.getRefusedSuspectedKeysCount() == 0
                ? new byte[0]
                : gossip.build().toByteArray();
    }

    /** Returns all histories, for {@link #mergeGossip}. Encodes them without the lock. */
    public byte[] exportHistories() {
        SenderGossip.Builder gossip = SenderGossip.newBuilder().setFormatVersion(FORMAT_VERSION);
        exportTable(addresses, gossip::addAddresses);
        exportTable(networks, gossip::addNetworks);
        return gossip.build().toByteArray();
    }

    private void exportTable(ReputationTable table, Consumer<SenderHistory> consumer) {
        long[] entries;
        synchronized (this) {
            entries = table.copyEntries();
        }
        for (int index = 0; index < entries.length; index += 2) {
            consumer.accept(ReputationTable.encodeHistory(entries[index], entries[index + 1]));
        }
    }

    /** Merges a partner's gossip or the content of a file. Other format versions are ignored. */
    public synchronized void mergeGossip(byte[] bytes) {
        SenderGossip gossip;
        try {
            gossip = SenderGossip.parseFrom(bytes);
        } catch (InvalidProtocolBufferException failure) {
            LoggerFactory.getLogger(SenderRegistry.class)
                    .warn("Ignoring malformed sender state: {}", failure.getMessage());
            return;
        }
        if (gossip.getFormatVersion() == FORMAT_VERSION) {
            long epochSecond = getEpochSecond();
            gossip.getAddressesList().forEach(history -> addresses.mergeHistory(history, epochSecond));
            gossip.getNetworksList().forEach(history -> networks.mergeHistory(history, epochSecond));
            refusals.recordSharedRefusals(gossip::getRefusedKeys, gossip.getRefusedKeysCount(), false, epochSecond);
            refusals.recordSharedRefusals(
                    gossip::getRefusedSuspectedKeys, gossip.getRefusedSuspectedKeysCount(), true, epochSecond);
            rules.mergeRules(gossip.getRulesList());
        }
    }

    private long getEpochSecond() {
        return clock.millis() / 1000;
    }
}

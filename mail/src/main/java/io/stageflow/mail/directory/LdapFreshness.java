package io.stageflow.mail.directory;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.LdapChangeRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an LDAP server has the changes that any node has seen on its equivalents. Thread-safe.
 *
 * <p>A server may lag by one round of {@link #shareChanges}, so that working replication between busy providers marks
 * none of them. That allowance ends when the server in use fails.
 */
final class LdapFreshness {
    enum Verdict {
        CURRENT,
        /** A server that cannot be compared with the others. It may lack entries and members. */
        UNKNOWN,
        BEHIND
    }

    /** Atomically changes a value that all nodes share, and returns it. Throws while it is unavailable. */
    interface SharedValue {
        ByteString updateValue(UnaryOperator<ByteString> change);
    }

    private final String firstUrl;
    private final SharedValue sharedValue;
    private final Set<String> urlsWithChangeNumber = new TreeSet<>();

    /** The accepted change numbers that the first server has shown since the last {@link #shareChanges}. */
    private final Set<String> recoveredChangeNumbers = new TreeSet<>();

    private ChangeNumbers newestChanges = ChangeNumbers.NONE;
    private ChangeNumbers requiredChanges = ChangeNumbers.NONE;
    private volatile @Nullable LdapChangeRecord sharedRecord;

    LdapFreshness(String firstUrl, SharedValue sharedValue) {
        this.firstUrl = firstUrl;
        this.sharedValue = sharedValue;
    }

    /** Returns the argument of {@link #judgeServer}. Must precede the read of the server. Blocks until one read. */
    ChangeNumbers getRequiredChanges() {
        if (sharedRecord == null) {
            updateRecord(_ -> {});
            requireNewestChanges();
        }
        synchronized (this) {
            return requiredChanges;
        }
    }

    synchronized Verdict judgeServer(String url, ChangeNumbers changes, ChangeNumbers required) {
        LdapChangeRecord known = sharedRecord == null ? LdapChangeRecord.getDefaultInstance() : sharedRecord;
        if (!changes.isEmpty()) {
            urlsWithChangeNumber.add(url);
            newestChanges = newestChanges.mergeWith(changes);
        }
        // A server that has never shown a contextCSN may be hiding it. One that lost it is refilling its database.
        if (urlsWithChangeNumber.contains(url)
                && !changes.mergeWith(ChangeNumbers.parseValues(known.getAcceptedChangeNumbersList()))
                        .containsChanges(changes.isEmpty() ? newestChanges : required)) {
            return Verdict.BEHIND;
        }
        if (url.equals(firstUrl)) {
            known.getAcceptedChangeNumbersList().stream()
                    .filter(changes::containsChange)
                    .forEach(recoveredChangeNumbers::add);
            // A new server has no contextCSN until it is filled.
            boolean mayBeRefilling = !urlsWithChangeNumber.isEmpty()
                    && !urlsWithChangeNumber.contains(url)
                    && !known.getUrlWithoutChangeNumber().equals(url);
            return mayBeRefilling ? Verdict.UNKNOWN : Verdict.CURRENT;
        }
        return known.getTrustsReplicas() || (!changes.isEmpty() && urlsWithChangeNumber.contains(firstUrl))
                ? Verdict.CURRENT
                : Verdict.UNKNOWN;
    }

    synchronized void requireNewestChanges() {
        requiredChanges = newestChanges;
    }

    /** Exchanges the known changes with the other nodes. Blocks. */
    void shareChanges(boolean usesFirstServer) {
        Set<String> recovered = removeRecoveredChangeNumbers();
        updateRecord(builder -> {
            List<String> accepted = builder.getAcceptedChangeNumbersList().stream()
                    .filter(value -> !recovered.contains(value))
                    .toList();
            builder.clearAcceptedChangeNumbers()
                    .addAllAcceptedChangeNumbers(accepted)
                    .setTrustsReplicas(builder.getTrustsReplicas() && !usesFirstServer);
        });
    }

    private synchronized Set<String> removeRecoveredChangeNumbers() {
        Set<String> recovered = Set.copyOf(recoveredChangeNumbers);
        recoveredChangeNumbers.clear();
        return recovered;
    }

    /** Stops requiring the known changes that {@code serverChanges} lacks, until the first server has them. Blocks. */
    void acceptServer(String url, ChangeNumbers serverChanges) {
        updateRecord(builder -> builder.clearAcceptedChangeNumbers()
                .addAllAcceptedChangeNumbers(builder.getNewestChangeNumbersList().stream()
                        .filter(value -> !serverChanges.containsChange(value))
                        .toList())
                .setUrlWithoutChangeNumber(
                        url.equals(firstUrl) && serverChanges.isEmpty() ? url : builder.getUrlWithoutChangeNumber())
                .setTrustsReplicas(true));
    }

    private void updateRecord(Consumer<LdapChangeRecord.Builder> change) {
        LdapChangeRecord result = decodeRecord(sharedValue.updateValue(value -> {
            LdapChangeRecord.Builder builder = mergeRecord(decodeRecord(value));
            change.accept(builder);
            return builder.build().toByteString();
        }));
        sharedRecord = result;
    }

    private synchronized LdapChangeRecord.Builder mergeRecord(LdapChangeRecord shared) {
        newestChanges = newestChanges.mergeWith(ChangeNumbers.parseValues(shared.getNewestChangeNumbersList()));
        urlsWithChangeNumber.addAll(shared.getUrlsWithChangeNumberList());
        return shared.toBuilder()
                .clearNewestChangeNumbers()
                .addAllNewestChangeNumbers(newestChanges.listValues())
                .clearUrlsWithChangeNumber()
                .addAllUrlsWithChangeNumber(urlsWithChangeNumber);
    }

    private static LdapChangeRecord decodeRecord(ByteString value) {
        return Codec.decodeTrusted(LdapChangeRecord::parseFrom, value.toByteArray());
    }
}

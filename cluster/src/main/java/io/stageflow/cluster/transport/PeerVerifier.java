package io.stageflow.cluster.transport;

import io.netty.util.NetUtil;
import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.transport.proto.Refusal;
import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the process that opened a connection is the node that it names (I13). It is if a connection to that
 * node's address reaches the same process, with the same certificate. Owned by the event loop.
 */
final class PeerVerifier {
    /** One end of a connection. {@code certificate} is null without TLS. */
    record ProcessIdentity(long processId, @Nullable X509Certificate certificate) {}

    private final IntFunction<CompletableFuture<Optional<ProcessIdentity>>> addressProbe;
    private final Map<Integer, ProcessIdentity> verifiedProcesses = new HashMap<>();
    private PeerDirectory peers = PeerDirectory.EMPTY;

    /** {@code addressProbe} opens a new connection to the address of a node id, and returns who answers. */
    PeerVerifier(IntFunction<CompletableFuture<Optional<ProcessIdentity>>> addressProbe) {
        this.addressProbe = addressProbe;
    }

    PeerDirectory getPeers() {
        return peers;
    }

    void setPeers(PeerDirectory newPeers) {
        verifiedProcesses.keySet().removeIf(nodeId -> !newPeers.keepsMember(peers, nodeId));
        peers = newPeers;
    }

    /** Records that {@code process} answered at the address of {@code nodeId}. Returns whether it replaces another. */
    boolean recordProcess(int nodeId, ProcessIdentity process) {
        boolean isNewProcess = isSuperseded(nodeId, process.processId());
        verifiedProcesses.put(nodeId, process);
        return isNewProcess;
    }

    /** Whether the process that last answered at the address of {@code nodeId} is not {@code processId}. */
    boolean isSuperseded(int nodeId, long processId) {
        ProcessIdentity verified = verifiedProcesses.get(nodeId);
        return verified != null && verified.processId() != processId;
    }

    /** Returns why {@code sender} may not act as {@code nodeId}, or empty if it may. */
    CompletableFuture<Optional<Refusal>> verifySender(int nodeId, ProcessIdentity sender) {
        if (peers.isExcluded(nodeId)) {
            return CompletableFuture.completedFuture(
                    createRefusal(PeerDirectory.describeExclusion(nodeId), Refusal.Kind.EXCLUDED_NODE));
        }
        if (!peers.isMember(nodeId)) {
            return CompletableFuture.completedFuture(checkUnknownNode(nodeId, sender.certificate()));
        }
        if (sender.equals(verifiedProcesses.get(nodeId))) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // The probe starts after the sender did, so another process that answers is not merely its predecessor.
        return addressProbe.apply(nodeId).thenApply(answer -> {
            if (answer.equals(Optional.of(sender))) {
                return Optional.empty();
            }
            return answer.isPresent() && answer.get().processId() != sender.processId()
                    ? createRefusal(peers.describeDuplicate(nodeId), Refusal.Kind.DUPLICATE_PROCESS)
                    : createRefusal(
                            "the process that connected as nodeId=%d does not answer at address=%s"
                                    .formatted(nodeId, peers.addresses().get(nodeId)),
                            Refusal.Kind.UNVERIFIED);
        });
    }

    /** The node may have joined in a newer map, which only it can deliver. An excluded host must not pose as one. */
    private Optional<Refusal> checkUnknownNode(int nodeId, @Nullable X509Certificate certificate) {
        if (certificate == null) {
            return Optional.empty();
        }
        Set<String> excludedHosts = listHosts(peers.excludedAddresses().values());
        Set<String> memberHosts = listHosts(peers.addresses().values());
        try {
            return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                    .map(name -> normalizeHost(String.valueOf(name.get(1))))
                    .filter(host -> excludedHosts.contains(host) && !memberHosts.contains(host))
                    .findFirst()
                    .flatMap(host -> createRefusal(
                            "nodeId=%d is not in the cluster map, and has the certificate of the removed host=%s"
                                    .formatted(nodeId, host),
                            Refusal.Kind.UNVERIFIED));
        } catch (CertificateParsingException failure) {
            return createRefusal("the certificate is malformed: " + failure.getMessage(), Refusal.Kind.UNVERIFIED);
        }
    }

    private static Set<String> listHosts(Collection<String> addresses) {
        return addresses.stream()
                .filter(address -> !address.isEmpty())
                .map(address ->
                        normalizeHost(NettyTransport.parseAddress(address).getHostString()))
                .collect(Collectors.toSet());
    }

    private static String normalizeHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.toLowerCase(Locale.ROOT) : address.getHostAddress();
    }

    private static Optional<Refusal> createRefusal(String reason, Refusal.Kind kind) {
        return Optional.of(Refusal.newBuilder().setReason(reason).setKind(kind).build());
    }
}

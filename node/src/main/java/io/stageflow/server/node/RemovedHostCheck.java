package io.stageflow.server.node;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Revocation;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.tls.Certificates;
import io.stageflow.server.tls.NodeCredentials;
import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Refuses the credentials that a host held when its node was removed: the admin token from the host's address, and its
 * certificate in a join. That ends when the token is replaced or the host has another node. Thread-safe.
 */
final class RemovedHostCheck implements AdminServer.ClientCheck {
    private record RemovedHost(int nodeId, String host, long removalEpochSeconds) {}

    private final Supplier<ClusterMap> currentMap;
    private final Supplier<NodeCredentials> credentials;
    private final HostMatcher hostMatcher = new HostMatcher();

    RemovedHostCheck(Supplier<ClusterMap> currentMap, Supplier<NodeCredentials> credentials) {
        this.currentMap = currentMap;
        this.credentials = credentials;
    }

    @Override
    public Optional<String> findRefusal(HttpExchange exchange, InetAddress clientAddress) {
        if (exchange.getRequestURI().getPath().equals(ControlRoutes.JOIN_PATH)) {
            return findJoinRefusal(exchange);
        }
        // The commands on each node's own host have this source address.
        if (clientAddress.equals(InetAddress.getLoopbackAddress())) {
            return Optional.empty();
        }
        return streamRemovals(clientAddress.getHostAddress())
                .findFirst()
                .map(removal ->
                        "address=%s is the host of the removed nodeId=%d; use another host, or replace admin.token on all nodes and reload"
                                .formatted(clientAddress.getHostAddress(), removal.nodeId()));
    }

    /** Peers accept a certificate only at the host that it names, so the source address of a join is irrelevant. */
    private Optional<String> findJoinRefusal(HttpExchange exchange) {
        NodeInfo node = ControlRoutes.getJoiningNode(exchange);
        // Such a join changes nothing, and its response stops the process.
        if (currentMap.get().isExcluded(node.nodeId())) {
            return Optional.empty();
        }
        return streamRemovals(parseHost(node.address()))
                .filter(removal ->
                        !AdminServer.getParameter(exchange, "certificate", value -> isReissued(value, removal)))
                .findFirst()
                .map(removal ->
                        "host=%s was removed as nodeId=%d, and needs a certificate that was issued afterwards; run `stageflow certificates` for it again"
                                .formatted(removal.host(), removal.nodeId()));
    }

    private boolean isReissued(String encodedCertificate, RemovedHost removal) throws CertificateException {
        X509Certificate certificate =
                credentials.get().decodeTrustedCertificate(encodedCertificate).orElse(null);
        if (certificate == null
                || Certificates.getIssueTime(certificate).getEpochSecond() < removal.removalEpochSeconds()) {
            return false;
        }
        List<String> certifiedHosts =
                Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                        .map(name -> String.valueOf(name.get(1)))
                        .toList();
        return !hostMatcher.listMatches(removal.host(), certifiedHosts).isEmpty();
    }

    /** Returns the digest of the token that a removed node's host keeps, or empty if that host has another node. */
    Optional<Long> findHeldTokenDigest(ClusterMap map, int removedNodeId) {
        return Optional.ofNullable(map.revocations().get(removedNodeId))
                .filter(_ -> !hasNode(
                        map,
                        parseHost(Objects.requireNonNull(map.removedAddresses().get(removedNodeId)))))
                .map(Revocation::tokenDigest);
    }

    /** Returns the removals of {@code host} since the last change of the token, unless the host has a node. */
    private Stream<RemovedHost> streamRemovals(String host) {
        ClusterMap map = currentMap.get();
        long tokenDigest = credentials.get().computeTokenDigest();
        List<RemovedHost> removals = map.revocations().entrySet().stream()
                .filter(entry -> entry.getValue().tokenDigest() == tokenDigest)
                .map(entry -> new RemovedHost(
                        entry.getKey(),
                        parseHost(Objects.requireNonNull(map.removedAddresses().get(entry.getKey()))),
                        entry.getValue().epochSeconds()))
                .toList();
        List<String> matches = hostMatcher.listMatches(
                host, removals.stream().map(RemovedHost::host).toList());
        return matches.isEmpty() || hasNode(map, host)
                ? Stream.empty()
                : removals.stream().filter(removal -> matches.contains(removal.host()));
    }

    private boolean hasNode(ClusterMap map, String host) {
        List<String> nodeHosts = map.nodes().values().stream()
                .map(node -> parseHost(node.address()))
                .toList();
        return !hostMatcher.listMatches(host, nodeHosts).isEmpty();
    }

    private static String parseHost(String address) {
        return NettyTransport.parseAddress(address).getHostString();
    }
}

package io.stageflow.bench.cluster;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/** The contents of {@code cluster.json}. */
public record ClusterFile(String domain, int mailboxCount, String imapPassword, List<Node> nodes) {
    /** One node process. Addresses are {@code host:port}. */
    public record Node(int id, long pid, String smtp, String imap, String http, String dataDir) {
        public InetSocketAddress getSmtpAddress() {
            return parseAddress(smtp);
        }

        public InetSocketAddress getImapAddress() {
            return parseAddress(imap);
        }

        private static InetSocketAddress parseAddress(String address) {
            URI uri = URI.create("//" + address);
            return new InetSocketAddress(uri.getHost(), uri.getPort());
        }
    }

    public String formatAddress(int mailbox) {
        return "user" + mailbox + "@" + domain;
    }

    public ClusterFile withoutNodes(List<Integer> nodeIds) {
        return new ClusterFile(
                domain,
                mailboxCount,
                imapPassword,
                nodes.stream().filter(node -> !nodeIds.contains(node.id())).toList());
    }

    /** Maps any number to a node, for choosing one without knowing its health. */
    public Node selectNode(long number) {
        return nodes.get(Math.floorMod(number, nodes.size()));
    }
}

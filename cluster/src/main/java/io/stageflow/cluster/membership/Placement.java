package io.stageflow.cluster.membership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Creates the first map of a cluster. The result depends only on the arguments, so every node computes the same one.
 */
public final class Placement {
    public static final int COPYSET_SIZE = 3;

    private static final int COPYSETS_PER_NODE = 4;

    /** Below this node count, a remainder of slots would unbalance the nodes by more than a few percent. */
    private static final int MIN_NODE_COUNT_WITH_REMAINDER = 10;

    /** A node with the slots that it has received so far. */
    private static final class Candidate {
        final NodeInfo node;
        final Domain domain;
        final List<Candidate> partners = new ArrayList<>();
        int slotCount;
        int tieBreaker;

        Candidate(NodeInfo node, Domain domain, int tieBreaker) {
            this.node = node;
            this.domain = domain;
            this.tieBreaker = tieBreaker;
        }

        int countSharedCopysets(List<Candidate> members) {
            int sharedCount = 0;
            for (Candidate member : members) {
                sharedCount += Collections.frequency(partners, member);
            }
            return sharedCount;
        }
    }

    private static final class Domain {
        double weight;
        int slotCount;
        int lastCopysetIndex = -1;
    }

    private Placement() {}

    /**
     * Returns a map of epoch 1 in which each node has slots in proportion to its weight and about eight partners.
     *
     * <p>Each copyset holds three partitions, so that each member leads one. If {@code plannedNodeCount} exceeds the
     * number of {@code nodes}, the copysets are repeated with the same members; nodes that join later take slots in
     * them.
     */
    public static ClusterMap createInitialMap(List<NodeInfo> nodes, int plannedNodeCount) {
        Map<Integer, NodeInfo> nodesById = new TreeMap<>();
        for (NodeInfo node : nodes) {
            if (nodesById.put(node.nodeId(), node) != null) {
                throw new IllegalArgumentException("nodeId=" + node.nodeId() + " occurs twice");
            }
        }
        long domainCount =
                nodes.stream().map(NodeInfo::failureDomain).distinct().count();
        if (domainCount < COPYSET_SIZE) {
            throw new IllegalArgumentException(
                    "A cluster needs nodes in at least %d failure domains, but nodeCount=%d has failureDomainCount=%d"
                            .formatted(COPYSET_SIZE, nodes.size(), domainCount));
        }
        List<List<Integer>> memberLists = selectMembers(nodesById.values());
        int copysetCount = memberLists.size() * Math.max(1, Math.ceilDiv(plannedNodeCount, nodes.size()));
        return new ClusterMap(
                1,
                Collections.unmodifiableMap(new LinkedHashMap<>(nodesById)),
                IntStream.range(0, copysetCount)
                        .mapToObj(copysetId -> new Copyset(copysetId, memberLists.get(copysetId % memberLists.size())))
                        .toList(),
                IntStream.range(0, copysetCount * COPYSET_SIZE)
                        .mapToObj(partitionId -> partitionId / COPYSET_SIZE)
                        .toList(),
                0);
    }

    private static List<List<Integer>> selectMembers(Collection<NodeInfo> nodes) {
        // The algorithm of java.util.Random is specified, so the result is the same on every JDK.
        Random random = new Random(0);
        Map<String, Domain> domains = new HashMap<>();
        List<Candidate> candidates = new ArrayList<>();
        for (NodeInfo node : nodes) {
            Domain domain = domains.computeIfAbsent(node.failureDomain(), _ -> new Domain());
            domain.weight += node.weight();
            candidates.add(new Candidate(node, domain, random.nextInt()));
        }
        boolean allowsRemainder = nodes.size() % COPYSET_SIZE == 0 || nodes.size() >= MIN_NODE_COUNT_WITH_REMAINDER;
        int copysetCount = allowsRemainder ? nodes.size() * COPYSETS_PER_NODE / COPYSET_SIZE : nodes.size();
        List<List<Integer>> memberLists = new ArrayList<>();
        while (memberLists.size() < copysetCount) {
            List<Candidate> members = new ArrayList<>();
            Comparator<Candidate> preference = Comparator.<Candidate>comparingDouble(
                            candidate -> (candidate.slotCount + 0.5) / candidate.node.weight())
                    .thenComparingDouble(candidate -> candidate.domain.slotCount / candidate.domain.weight)
                    .thenComparingInt(candidate -> candidate.countSharedCopysets(members))
                    .thenComparingInt(candidate -> candidate.tieBreaker);
            while (members.size() < COPYSET_SIZE) {
                Candidate selected = candidates.stream()
                        .filter(candidate -> candidate.domain.lastCopysetIndex != memberLists.size())
                        .min(preference)
                        .orElseThrow();
                selected.slotCount++;
                selected.tieBreaker = random.nextInt();
                selected.domain.slotCount++;
                selected.domain.lastCopysetIndex = memberLists.size();
                members.add(selected);
            }
            members.forEach(member -> member.partners.addAll(members));
            memberLists.add(members.stream().map(member -> member.node.nodeId()).toList());
        }
        return memberLists;
    }
}

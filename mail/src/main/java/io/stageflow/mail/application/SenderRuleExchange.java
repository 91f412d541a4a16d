package io.stageflow.mail.application;

import io.stageflow.mail.proto.SenderGossip;
import io.stageflow.mail.sender.SenderRegistry;
import io.stageflow.server.admin.NodeOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Merges the sender rules of nodes in both directions. Gossip reaches only a node's partners, so each node also
 * exchanges them with the next one by id, which connects nodes without slots and groups that share no copyset.
 */
final class SenderRuleExchange {
    /** Writes the node's rules durably. */
    interface RuleStore {
        void saveRules() throws IOException;
    }

    private static final String OPERATION = "sender-rules";
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final SenderRegistry registry;
    private final NodeOperations operations;

    SenderRuleExchange(SenderRegistry registry, NodeOperations operations) {
        this.registry = registry;
        this.operations = operations;
    }

    static byte[] encodeRules(SenderRegistry registry) {
        return SenderGossip.newBuilder()
                .setFormatVersion(SenderRegistry.FORMAT_VERSION)
                .addAllRules(registry.getRules().exportRules())
                .build()
                .toByteArray();
    }

    void start(RuleStore store) {
        operations.addOperation(OPERATION, rules -> {
            mergeRules(rules);
            store.saveRules();
            return formatRules();
        });
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())
                .scheduleWithFixedDelay(
                        this::exchangeWithSuccessor, INTERVAL.toSeconds(), INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    /** Returns the ids of the nodes that have not confirmed that they store this node's rules. Blocks. */
    List<Integer> exchangeWithAllNodes() {
        List<Integer> unconfirmedNodeIds = new ArrayList<>();
        for (var result : operations.runOnAllNodes(OPERATION, formatRules(), String.class, TIMEOUT)) {
            if (!mergeResult(result)) {
                unconfirmedNodeIds.add(result.nodeId());
            }
        }
        return unconfirmedNodeIds;
    }

    private void exchangeWithSuccessor() {
        for (int nodeId : operations.listSuccessorIds()) {
            if (mergeResult(operations
                    .runOnNode(nodeId, OPERATION, formatRules(), String.class, TIMEOUT)
                    .join())) {
                return;
            }
        }
    }

    private boolean mergeResult(NodeOperations.Result<String> result) {
        String rules = result.value();
        if (rules != null) {
            mergeRules(rules);
        }
        return rules != null;
    }

    private void mergeRules(String rules) {
        registry.mergeGossip(Base64.getDecoder().decode(rules));
    }

    private String formatRules() {
        return Base64.getEncoder().encodeToString(encodeRules(registry));
    }
}

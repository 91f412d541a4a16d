package io.stageflow.mail.application;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderRule;
import io.stageflow.mail.sender.SenderRegistry;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/** The {@code /senders} routes of the admin API. Every change of the rules is stored. */
public final class SenderRoutes {
    /** A rule in the admin API. */
    public record RuleDescription(String range, SenderRule.Action action) {}

    /** The response of every route. The counts are sums over the nodes that answered. */
    public record Listing(
            List<SenderRegistry.Report> senders, List<RuleDescription> rules, List<Integer> unreachableNodeIds) {}

    private static final int MAX_LISTED_SENDER_COUNT = 200;
    /** A change on two nodes survives the loss or removal of one. */
    private static final int MIN_CONFIRMATION_COUNT = 2;

    private static final String OPERATION = "senders";
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(3);

    private final SenderRegistry registry;
    private final SenderRulesFile rulesFile;
    private byte[] savedRules = {};

    SenderRoutes(SenderRegistry registry, Path rulesFile) throws IOException {
        this.registry = registry;
        this.rulesFile = new SenderRulesFile(rulesFile);
        registry.mergeGossip(this.rulesFile.readRules());
        registry.getRules()
                .setChangeListener(() -> Thread.startVirtualThread(() -> {
                    try {
                        saveRules();
                    } catch (IOException failure) {
                        LoggerFactory.getLogger(SenderRoutes.class)
                                .warn("Cannot write rulesFile={}: {}", rulesFile, failure.toString());
                    }
                }));
    }

    void addRoutes(AdminServer adminServer, NodeOperations operations) {
        new SenderRuleExchange(registry, operations).start(this::saveRules);
        operations.addOperation(
                OPERATION,
                address -> address.isEmpty()
                        ? registry.listSenders(MAX_LISTED_SENDER_COUNT)
                        : List.of(registry.describeSender(IpRange.parseRange(address))));
        adminServer.addRoute("GET", "/senders", _ -> collectReports(operations, ""));
        adminServer.addRoute(
                "GET",
                "/senders/show",
                exchange -> collectReports(operations, parseRange(exchange).toString()));
        adminServer.addRoute(
                "POST",
                "/senders/allow",
                exchange -> setRule(operations, parseRange(exchange), SenderRule.Action.ALLOW));
        adminServer.addRoute(
                "POST",
                "/senders/block",
                exchange -> setRule(operations, parseRange(exchange), SenderRule.Action.BLOCK));
        adminServer.addRoute(
                "POST",
                "/senders/clear",
                exchange -> setRule(operations, parseRange(exchange), SenderRule.Action.NONE));
    }

    private AdminServer.Response collectReports(NodeOperations operations, String address) {
        Map<String, SenderRegistry.Report> totals = new TreeMap<>();
        List<Integer> unreachableNodeIds = new ArrayList<>();
        for (var result :
                operations.runOnAllNodes(OPERATION, address, SenderRegistry.Report[].class, OPERATION_TIMEOUT)) {
            SenderRegistry.Report[] reports = result.value();
            if (reports == null) {
                unreachableNodeIds.add(result.nodeId());
            } else {
                List.of(reports)
                        .forEach(report -> totals.merge(report.sender(), report, SenderRegistry.Report::mergeReport));
            }
        }
        return createResponse(
                totals.values().stream()
                        .sorted(Comparator.comparingLong(report -> -(report.admittedCount() + report.refusedCount())))
                        .limit(MAX_LISTED_SENDER_COUNT)
                        .toList(),
                unreachableNodeIds);
    }

    private AdminServer.Response setRule(NodeOperations operations, IpRange range, SenderRule.Action action)
            throws IOException {
        SenderRuleExchange exchange = new SenderRuleExchange(registry, operations);
        // The new rule must succeed every earlier one, whatever this node's clock says.
        exchange.exchangeWithAllNodes();
        try {
            registry.getRules().setRule(range, action, System.currentTimeMillis());
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        }
        saveRules();
        List<Integer> unconfirmedNodeIds = exchange.exchangeWithAllNodes();
        if (operations.listNodeIds().size() - unconfirmedNodeIds.size() < MIN_CONFIRMATION_COUNT) {
            throw new UserError(
                    "the change is in effect on this node, but nodeIds=%s have not confirmed it. Repeat the command when one of them is reachable."
                            .formatted(unconfirmedNodeIds));
        }
        return createResponse(List.of(), unconfirmedNodeIds);
    }

    private AdminServer.Response createResponse(List<SenderRegistry.Report> senders, List<Integer> unreachableNodeIds) {
        return AdminServer.Response.createJson(
                200,
                new Listing(
                        senders,
                        registry.getRules().listEntries().stream()
                                .map(rule -> new RuleDescription(rule.range().toString(), rule.action()))
                                .toList(),
                        unreachableNodeIds));
    }

    private synchronized void saveRules() throws IOException {
        byte[] rules = SenderRuleExchange.encodeRules(registry);
        if (!Arrays.equals(rules, savedRules)) {
            rulesFile.writeRules(rules);
            savedRules = rules;
        }
    }

    private static IpRange parseRange(HttpExchange exchange) {
        return AdminServer.getParameter(exchange, "range", IpRange::parseRange);
    }
}

package io.stageflow.server.mail;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderGossip;
import io.stageflow.mail.proto.SenderRule;
import io.stageflow.mail.sender.SenderRegistry;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * The {@code /senders} routes of the admin API, and the file that keeps the rules across restarts: a
 * {@code SenderGossip} in Base64.
 */
public final class SenderRoutes {
    /** A rule in the admin API. */
    public record RuleDescription(String range, SenderRule.Action action) {}

    /** The response of every route. */
    public record Listing(List<SenderRegistry.Report> senders, List<RuleDescription> rules) {}

    public static final int MAX_LISTED_SENDER_COUNT = 200;

    private final SenderRegistry registry;
    private final Path rulesFile;

    SenderRoutes(SenderRegistry registry, Path rulesFile) throws IOException {
        this.registry = registry;
        this.rulesFile = rulesFile;
        if (Files.exists(rulesFile)) {
            registry.mergeGossip(Base64.getMimeDecoder().decode(Files.readAllBytes(rulesFile)));
        }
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

    void addRoutes(AdminServer adminServer) {
        adminServer.addRoute(
                "GET",
                "/senders",
                exchange -> createResponse(
                        exchange.getRequestURI().getQuery() == null
                                ? registry.listSenders(MAX_LISTED_SENDER_COUNT)
                                : List.of(registry.describeSender(parseRange(exchange)))));
        adminServer.addRoute(
                "POST", "/senders/allow", exchange -> setRule(parseRange(exchange), SenderRule.Action.ALLOW));
        adminServer.addRoute(
                "POST", "/senders/block", exchange -> setRule(parseRange(exchange), SenderRule.Action.BLOCK));
        adminServer.addRoute(
                "POST", "/senders/clear", exchange -> setRule(parseRange(exchange), SenderRule.Action.NONE));
    }

    private AdminServer.Response setRule(IpRange range, SenderRule.Action action) throws IOException {
        try {
            registry.getRules().setRule(range, action, System.currentTimeMillis());
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        }
        saveRules();
        return createResponse(List.of());
    }

    private AdminServer.Response createResponse(List<SenderRegistry.Report> senders) {
        return AdminServer.Response.createJson(
                200,
                new Listing(
                        senders,
                        registry.getRules().listEntries().stream()
                                .map(rule -> new RuleDescription(rule.range().toString(), rule.action()))
                                .toList()));
    }

    private synchronized void saveRules() throws IOException {
        PrivateFiles.writeString(
                rulesFile,
                Base64.getMimeEncoder()
                        .encodeToString(SenderGossip.newBuilder()
                                .setFormatVersion(SenderRegistry.FORMAT_VERSION)
                                .addAllRules(registry.getRules().exportRules())
                                .build()
                                .toByteArray()));
    }

    private static IpRange parseRange(HttpExchange exchange) {
        try {
            return IpRange.parseRange(
                    Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                            .replaceFirst("^range=", ""));
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        }
    }
}

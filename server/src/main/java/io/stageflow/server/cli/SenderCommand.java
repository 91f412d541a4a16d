package io.stageflow.server.cli;

import io.stageflow.mail.application.SenderRoutes;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "sender", description = "Inspect, allow and block SMTP clients by address.")
final class SenderCommand {
    private static final String RANGE_DESCRIPTION = "An IP address, or a range such as 192.0.2.0/24.";

    @Command(name = "list", description = "Show the senders with the most attempts, and all rules.")
    void listSenders(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        printListing(admin, "GET", "/senders", Map.of());
    }

    @Command(name = "show", description = "Show one sender's class, verdicts and refusal count.")
    void showSender(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "ADDRESS", description = "An IP address.") String address)
            throws IOException, InterruptedException {
        printListing(admin, "GET", "/senders/show", Map.of("range", address));
    }

    @Command(name = "allow", description = "Give a range the highest priority under overload, on all nodes.")
    void allowRange(
            @Mixin AdminOptions admin, @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String range)
            throws IOException, InterruptedException {
        printListing(admin, "POST", "/senders/allow", Map.of("range", range));
    }

    @Command(name = "block", description = "Answer a range's connections with 554, on all nodes.")
    void blockRange(
            @Mixin AdminOptions admin, @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String range)
            throws IOException, InterruptedException {
        printListing(admin, "POST", "/senders/block", Map.of("range", range));
    }

    @Command(name = "clear", description = "Remove the rule for a range, on all nodes.")
    void clearRange(
            @Mixin AdminOptions admin, @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String range)
            throws IOException, InterruptedException {
        printListing(admin, "POST", "/senders/clear", Map.of("range", range));
    }

    private static void printListing(AdminOptions admin, String method, String path, Map<String, String> parameters)
            throws IOException, InterruptedException {
        SenderRoutes.Listing listing = admin.sendRequest(method, path, parameters, SenderRoutes.Listing.class);
        admin.printResult(listing, () -> {
            if (method.equals("GET")) {
                System.out.println("class    ham spam   admitted    refused  sender");
            }
            listing.senders()
                    .forEach(report -> System.out.printf(
                            "%-7s %4d %4d %10d %10d  %s%n",
                            report.senderClass(),
                            report.hamCount(),
                            report.spamCount(),
                            report.admittedCount(),
                            report.refusedCount(),
                            report.sender()));
            if (!listing.unreachableNodeIds().isEmpty()) {
                System.out.printf(
                        method.equals("GET")
                                ? "The counts omit the unreachable nodes %s.%n"
                                : "The nodes %s did not answer, and get the change when they return.%n",
                        listing.unreachableNodeIds());
            }
            System.out.println(listing.rules().isEmpty() ? "There are no rules." : "Rules:");
            listing.rules().forEach(rule -> System.out.println("  " + rule.action() + " " + rule.range()));
        });
    }
}

package io.stageflow.server.cli;

import io.stageflow.server.node.MonitoringRoutes;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "queue",
        description = "List the " + MonitoringRoutes.MAX_LISTED_REQUEST_COUNT
                + " oldest undelivered messages, and what each waits for.")
final class QueueCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin = new AdminOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var listing = admin.sendRequest("GET", "/queue", Map.of(), MonitoringRoutes.QueueListing.class);
        admin.printResult(listing, () -> {
            listing.requests()
                    .forEach(request -> System.out.printf(
                            "%s  %.1f s  %s  %s%n",
                            request.id(), request.ageSeconds(), String.join(",", request.keys()), request.reason()));
            System.out.printf(
                    "%d undelivered messages listed.%n", listing.requests().size());
            if (!listing.silentNodeIds().isEmpty()) {
                System.out.printf(
                        "Nodes %s did not answer; their messages are listed once a partner has taken them over.%n",
                        listing.silentNodeIds());
            }
        });
        return listing.silentNodeIds().isEmpty() ? 0 : 1;
    }
}

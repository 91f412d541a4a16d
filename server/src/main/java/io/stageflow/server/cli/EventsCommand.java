package io.stageflow.server.cli;

import io.stageflow.mail.application.EventRoutes;
import io.stageflow.mail.events.MailEventQuery;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = "List the " + MailEventQuery.MAX_RESULT_COUNT
                + " newest acceptances, refusals, logins and expunges that match.")
final class EventsCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin = new AdminOptions();

    @Option(names = "--sender", paramLabel = "TEXT", description = "A part of the envelope sender.")
    private String sender = "";

    @Option(names = "--recipient", paramLabel = "TEXT", description = "A part of a recipient, or of the IMAP user.")
    private String recipient = "";

    @Option(names = "--client", paramLabel = "TEXT", description = "A part of the client's IP address.")
    private String client = "";

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Such as 2027-01-08T09:00:00Z. The default is a day before --until.")
    private @Nullable Instant since;

    @Option(names = "--until", paramLabel = "TIME", description = "The default is now.")
    private Instant until = Instant.now();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var listing = admin.sendRequest(
                "GET",
                "/events",
                Map.of(
                        "sender",
                        sender,
                        "recipient",
                        recipient,
                        "client",
                        client,
                        "since",
                        Objects.requireNonNullElse(since, until.minus(Duration.ofDays(1))),
                        "until",
                        until),
                EventRoutes.Listing.class);
        admin.printResult(listing, () -> {
            listing.events()
                    .forEach(event -> System.out.printf(
                            "%s  %s  %s  <%s>  %s  %s%n",
                            Instant.ofEpochMilli(event.epochMillis()),
                            event.kind(),
                            event.client(),
                            event.sender(),
                            String.join(",", event.recipients()),
                            event.result()));
            System.out.printf("%d events listed.%n", listing.events().size());
            if (listing.omittedCount()
                            + listing.unreadableFileCount()
                            + listing.silentNodeIds().size()
                    > 0) {
                System.out.printf(
                        "Others may be missing: %d events exceeded a rate limit, %d files are damaged, and nodes %s did not answer.%n",
                        listing.omittedCount(), listing.unreadableFileCount(), listing.silentNodeIds());
            }
        });
        return listing.silentNodeIds().isEmpty() ? 0 : 1;
    }
}

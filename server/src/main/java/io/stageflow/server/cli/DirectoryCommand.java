package io.stageflow.server.cli;

import io.stageflow.mail.application.DirectoryRoutes;
import io.stageflow.mail.application.UserFileRoutes;
import io.stageflow.mail.directory.IdInserter;
import io.stageflow.mail.directory.IdLookup;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.UserFileCheck;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "directory", description = "Check and confirm user files, and assign mailboxes to users.")
final class DirectoryCommand {
    private static final String ADDRESS_DESCRIPTION = "A user's address.";

    @Command(name = "show", description = "List the current and former mailboxes of an address.")
    void showMailboxes(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "ADDRESS", description = "The address of a current or former user.")
                    String address)
            throws IOException, InterruptedException {
        printListing(admin, "GET", "/directory/show", Map.of("address", address));
    }

    @Command(name = "attach", description = "Give a user an existing mailbox. Its present mailbox is kept.")
    void attachMailbox(
            @Mixin AdminOptions admin,
            @Parameters(index = "0", paramLabel = "ADDRESS", description = ADDRESS_DESCRIPTION) String address,
            @Parameters(index = "1", paramLabel = "MAILBOX", description = "A mailbox that 'directory show' lists.")
                    String mailbox)
            throws IOException, InterruptedException {
        printListing(admin, "POST", "/directory/attach", Map.of("address", address, "mailbox", mailbox));
    }

    @Command(name = "detach", description = "Give a user an empty mailbox. Its present mailbox is kept.")
    void detachMailbox(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "ADDRESS", description = ADDRESS_DESCRIPTION) String address)
            throws IOException, InterruptedException {
        printListing(admin, "POST", "/directory/detach", Map.of("address", address));
    }

    @Command(
            name = "status",
            description =
                    "Show each node's user file, a held one, and the users who wait for a decision. Exits with 1 if anything needs the operator.")
    int showStatus(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        UserFileRoutes.Status status = UserFileReport.fetchStatus(admin);
        UserFileReport report = new UserFileReport(status);
        admin.printResult(status, () -> {
            report.listVersions().forEach(System.out::println);
            report.listProblems().forEach(System.out::println);
        });
        return report.listProblems().isEmpty() ? 0 : 1;
    }

    @Command(
            name = "confirm",
            description = "Use a user file that the nodes hold because it may be truncated or outdated.")
    void confirmVersion(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "VERSION", description = "As printed by 'directory status' or 'directory check'.")
                    String version)
            throws IOException, InterruptedException {
        UserFileRoutes.Confirmation confirmation = admin.sendRequest(
                "POST", "/directory/confirm", Map.of("version", version), UserFileRoutes.Confirmation.class);
        List<Integer> nodeIds = confirmation.nodes().stream()
                .filter(node -> Objects.equals(node.value(), true))
                .map(NodeOperations.Result::nodeId)
                .toList();
        if (nodeIds.isEmpty()) {
            throw new UserError("no node that answered holds version=%s; see 'directory status'".formatted(version));
        }
        admin.printResult(confirmation, () -> System.out.printf("Nodes %s now use version %s.%n", nodeIds, version));
    }

    @Command(
            name = "add-ids",
            description = "Add to each user of a file the id of its present mailbox. Exits with 1 if a user gets none.")
    int addIds(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "FILE", description = "A copy of the user file that the nodes have loaded.")
                    Path userFile)
            throws InterruptedException {
        IdInserter.Counts counts;
        try (AdminClient client = admin.createClient()) {
            counts = IdInserter.insertIds(
                    userFile,
                    request -> Json.MAPPER.readValue(
                            client.exchangeBytes("/directory/ids", Json.MAPPER.writeValueAsBytes(request)),
                            IdLookup.Result.class),
                    System.err::println);
        } catch (IOException failure) {
            throw new UserError(
                    "cannot add ids to %s: %s".formatted(userFile, UserError.describeFailure(failure)), failure);
        }
        admin.printResult(
                counts,
                () -> System.out.printf(
                        "Added %d ids to %s; %d users have none.%s%n",
                        counts.addedIdCount(),
                        userFile,
                        counts.usersWithoutIdCount(),
                        counts.addedIdCount() > 0 ? " Give every node this file." : ""));
        return counts.usersWithoutIdCount() == 0 ? 0 : 1;
    }

    @Command(name = "accept-servers", description = "Trust the LDAP servers with the entries that they have now.")
    void acceptServers(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        admin.printResult(
                admin.sendRequest("POST", "/directory/accept-servers", Map.of(), Boolean.class),
                () -> System.out.println("All nodes use those servers within 10 s."));
    }

    @Command(name = "accept-ids", description = "Decide whose mail the LDAP entries get after their ids have changed.")
    void acceptIds(
            @Mixin AdminOptions admin,
            @Parameters(
                            paramLabel = "same-users|new-users",
                            description = "Whether each entry keeps the mail of its address.")
                    String decision)
            throws IOException, InterruptedException {
        if (!decision.matches("(same|new)-users")) {
            throw new UserError("decision=%s must be same-users or new-users".formatted(decision));
        }
        admin.printResult(
                admin.sendRequest(
                        "POST",
                        "/directory/accept-ids",
                        Map.of("same_users", decision.equals("same-users")),
                        Boolean.class),
                () -> System.out.println("The ids are accepted."));
    }

    @Command(name = "check", description = "Validate a user file, and show the users of some recipients.")
    void checkFile(
            @Option(
                            names = "--domains",
                            required = true,
                            split = ",",
                            paramLabel = "DOMAIN",
                            description = "The value of directory.domains.")
                    Set<String> domainNames,
            @Option(
                            names = "--postmaster",
                            required = true,
                            paramLabel = "ADDRESS",
                            description = "The value of directory.postmaster.")
                    String postmaster,
            @Option(
                            names = "--smarthost",
                            description = "Allow alias targets in other domains, as smtp.smarthost does.")
                    boolean canForward,
            @Option(names = "--json", description = "Print JSON.") boolean printsJson,
            @Parameters(index = "0", paramLabel = "FILE", description = "The user file.") Path userFile,
            @Parameters(index = "1..*", paramLabel = "RECIPIENT", description = "Addresses to resolve.") @Nullable
                    List<String> addresses)
            throws IOException {
        try {
            UserFileCheck result = UserFileCheck.checkFile(
                    userFile,
                    new LocalDomains(domainNames, postmaster, canForward),
                    Objects.requireNonNullElse(addresses, List.of()));
            System.out.println(printsJson ? Json.MAPPER.writeValueAsString(result) : formatResult(result));
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        }
    }

    private static void printListing(AdminOptions admin, String method, String path, Map<String, String> parameters)
            throws IOException, InterruptedException {
        DirectoryRoutes.Listing listing = admin.sendRequest(method, path, parameters, DirectoryRoutes.Listing.class);
        admin.printResult(listing, () -> {
            System.out.println(
                    listing.mailboxes().isEmpty()
                            ? "The address has no user and no mail."
                            : "state     messages  mailbox");
            listing.mailboxes()
                    .forEach(mailbox -> System.out.printf(
                            "%-7s %10d  %s%n",
                            mailbox.isCurrent() ? "current" : "former", mailbox.messageCount(), mailbox.mailbox()));
        });
    }

    private static String formatResult(UserFileCheck result) {
        StringBuilder text = new StringBuilder("The file is valid and has " + result.entryCount() + " entries.");
        text.append(" Its version is %s, and %d users have no id."
                .formatted(result.version(), result.usersWithoutIdCount()));
        result.recipients()
                .forEach((address, accounts) -> text.append("\n")
                        .append(address)
                        .append(": ")
                        .append(
                                accounts.isEmpty()
                                        ? "unknown"
                                        : accounts.stream()
                                                .map(UserFileCheck.Recipient::mailbox)
                                                .collect(Collectors.joining(", "))));
        return text.toString();
    }
}

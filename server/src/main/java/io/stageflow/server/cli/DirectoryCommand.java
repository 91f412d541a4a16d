package io.stageflow.server.cli;

import io.stageflow.mail.application.DirectoryRoutes;
import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "directory", description = "Check user files, and assign mailboxes to users.")
final class DirectoryCommand {
    /** A user of the file; {@code mailbox} is its address. */
    private record Recipient(String mailbox, long quotaBytes) {}

    private record CheckResult(long entryCount, Map<String, List<Recipient>> recipients) {}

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
            @Option(names = "--json", description = "Print JSON.") boolean printsJson,
            @Parameters(index = "0", paramLabel = "FILE", description = "The user file.") Path userFile,
            @Parameters(index = "1..*", paramLabel = "RECIPIENT", description = "Addresses to resolve.") @Nullable
                    List<String> addresses)
            throws IOException {
        Path indexDirectory = Files.createTempDirectory("stageflow-users");
        try {
            LocalDomains domains = new LocalDomains(domainNames, postmaster);
            FileUserStore store = new FileUserStore(userFile, indexDirectory.resolve("users.index"), domains);
            CheckResult result = new CheckResult(store.getEntryCount(), new LinkedHashMap<>());
            try (store) {
                for (String address : Objects.requireNonNullElse(addresses, List.<String>of())) {
                    List<Recipient> recipients = store.findUsers(domains.listLookupKeys(address)).stream()
                            .map(user -> new Recipient(user.getAddresses().getFirst(), user.getQuotaBytes()))
                            .toList();
                    result.recipients().put(address, recipients);
                }
            }
            System.out.println(printsJson ? Json.MAPPER.writeValueAsString(result) : formatResult(result));
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        } finally {
            IOUtils.rm(indexDirectory);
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

    private static String formatResult(CheckResult result) {
        StringBuilder text = new StringBuilder("The file is valid and has " + result.entryCount() + " entries.");
        result.recipients()
                .forEach((address, accounts) -> text.append("\n")
                        .append(address)
                        .append(": ")
                        .append(
                                accounts.isEmpty()
                                        ? "unknown"
                                        : accounts.stream()
                                                .map(Recipient::mailbox)
                                                .collect(Collectors.joining(", "))));
        return text.toString();
    }
}

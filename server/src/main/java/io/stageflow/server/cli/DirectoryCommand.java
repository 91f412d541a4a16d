package io.stageflow.server.cli;

import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.UserDirectory;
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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "directory", description = "Work with user files.")
final class DirectoryCommand {
    private record CheckResult(long entryCount, Map<String, List<UserDirectory.Account>> recipients) {}

    @Command(name = "check", description = "Validate a user file, and show the mailboxes of some recipients.")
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
        Path indexFile = Files.createTempFile("stageflow-users", ".index");
        try {
            LocalDomains domains = new LocalDomains(domainNames, postmaster);
            FileUserStore store = new FileUserStore(userFile, indexFile, domains);
            CheckResult result = new CheckResult(store.getEntryCount(), new LinkedHashMap<>());
            try (StoredDirectory directory = new StoredDirectory(store, domains)) {
                Objects.requireNonNullElse(addresses, List.<String>of())
                        .forEach(address -> result.recipients()
                                .put(
                                        address,
                                        directory.resolveRecipient(address).join()));
            }
            System.out.println(printsJson ? Json.MAPPER.writeValueAsString(result) : formatResult(result));
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        } finally {
            Files.delete(indexFile);
        }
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
                                                .map(UserDirectory.Account::mailbox)
                                                .collect(Collectors.joining(", "))));
        return text.toString();
    }
}

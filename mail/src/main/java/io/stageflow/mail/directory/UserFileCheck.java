package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of validating a user file without a cluster.
 *
 * @param version the argument of {@code directory confirm} for this file
 */
public record UserFileCheck(
        long entryCount, long usersWithoutIdCount, String version, Map<String, List<Recipient>> recipients) {
    /** A user of the file; {@code mailbox} is its address. */
    public record Recipient(String mailbox, long quotaBytes) {}

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    public static UserFileCheck checkFile(Path userFile, LocalDomains domains, List<String> addresses)
            throws IOException {
        Path indexFile = Files.createTempFile("stageflow-users", ".index");
        IndexSummarizer summarizer = new IndexSummarizer(List.of(), List.of());
        try (OpenUserFile file = OpenUserFile.openFile(userFile);
                UserIndex index = UserIndex.buildIndex(file, indexFile, domains, summarizer)) {
            Map<String, List<Recipient>> recipients = new LinkedHashMap<>();
            for (String address : addresses) {
                List<DirectoryEntry> users = index.expandFirstAddress(domains.listLookupKeys(address));
                recipients.put(
                        address,
                        users.stream()
                                .map(user -> new Recipient(user.getAddress(), user.getQuotaBytes()))
                                .toList());
            }
            return new UserFileCheck(
                    index.getEntryCount(),
                    index.getSummary().getShape().getUserCount() - summarizer.getIdCount(),
                    UserFileLoader.formatVersion(index),
                    recipients);
        } finally {
            Files.deleteIfExists(indexFile);
        }
    }
}

package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.FirstHashes;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the registry the possible renames whose former line {@code previous} lacks, as on a joining node. Their new
 * line would otherwise receive mail in an empty mailbox. Methods block and are idempotent.
 */
record UnseenRenames(FileAccounts accounts, @Nullable UserIndex previous, UserIndex index) {
    /** {@code formerAddress} is an alias of {@code line}, or has another form of its domain. */
    private record Rename(String formerAddress, DirectoryEntry line) {
        DirectoryEntry createFormerLine() {
            return line.toBuilder().setAddress(formerAddress).build();
        }
    }

    /** Must precede the recording of the first hashes of {@code index}, which marks its addresses as in use. */
    void reportRenames(long epoch) {
        if (streamCandidates().findAny().isEmpty()) {
            return;
        }
        FirstHashes firstHashes = new FirstHashes(accounts.registry());
        Predicate<DirectoryEntry> hadHash = firstHashes
                .matchHashes(() -> streamCandidates().map(Rename::createFormerLine))
                .or(accounts::hasLastHash);
        streamCandidates()
                .filter(rename -> hadHash.test(rename.createFormerLine())
                        && !firstHashes.hasHash(rename.line().getAddress()))
                .forEach(rename -> {
                    String mailbox = accounts.registry()
                            .findLastMailbox(rename.formerAddress())
                            .orElse(rename.formerAddress());
                    accounts.updateUsers(
                            Stream.of(rename.line()), line -> accounts.reportPossibleOwner(line, epoch, mailbox));
                });
    }

    private Stream<Rename> streamCandidates() {
        return index.streamEntries()
                .filter(entry -> entry.getTargetsCount() <= 1)
                .flatMap(entry -> Stream.ofNullable(
                                entry.getTargetsCount() == 0 ? entry : index.findUser(entry.getTargets(0)))
                        .filter(this::isAddedWithoutId)
                        .flatMap(line -> UserDirectory.listSpellings(entry.getAddress()).stream()
                                .filter(address -> !address.equals(line.getAddress()))
                                .map(address -> new Rename(address, line))));
    }

    private boolean isAddedWithoutId(DirectoryEntry line) {
        return UserFileChanges.lacksId(line)
                && (previous == null
                        || (line.getFirstGeneration() > previous.getSummary().getGeneration()
                                && previous.findUser(line.getAddress()) == null));
    }
}

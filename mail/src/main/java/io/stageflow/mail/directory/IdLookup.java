package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.UnknownAccountException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The node's part of {@link IdInserter}: finds the mailboxes that it serves for lines without an id. Methods block. */
public record IdLookup(FileUserStore store, LocalDomains domains) {
    /** Consecutive lines of a file, without their line breaks. */
    public record Request(long firstLineNumber, List<String> lines) {}

    /** The user of the request's line {@code lineIndex}. */
    public record Match(int lineIndex, String address, String mailbox) {}

    /** {@code problems} describes the users that cannot get an id. */
    public record Result(List<Match> matches, List<String> problems) {}

    /** Throws {@link IllegalArgumentException} for an invalid line, and during a rolling upgrade. */
    public Result findMailboxes(Request request) {
        if (!store.isUpgradeComplete()) {
            throw new IllegalArgumentException(
                    "not all nodes are upgraded yet, and the previous release rejects a user file with ids");
        }
        store.getAccounts().registry().reportGeneratedIds();
        Result result = new Result(new ArrayList<>(), new ArrayList<>());
        for (int lineIndex = 0; lineIndex < request.lines().size(); lineIndex++) {
            String location = "line " + (request.firstLineNumber() + lineIndex) + ": ";
            try {
                DirectoryEntry.Builder entry =
                        UserFileParser.parseLine(request.lines().get(lineIndex), domains);
                if (entry != null
                        && entry.getTargetsCount() == 0
                        && entry.getIdMailbox().isEmpty()) {
                    matchUser(entry.build(), lineIndex, result)
                            .ifPresent(problem -> result.problems().add(location + problem));
                }
            } catch (IllegalArgumentException failure) {
                throw new IllegalArgumentException(location + failure.getMessage(), failure);
            }
        }
        return result;
    }

    static String describeSharing(String address, String mailbox) {
        return "address=%s shares mailbox=%s with another user, and only one line can have its id"
                .formatted(address, mailbox);
    }

    /** Adds the match to {@code result}, or returns why there is none. */
    private Optional<String> matchUser(DirectoryEntry entry, int lineIndex, Result result) {
        String address = entry.getAddress();
        Optional<UserStore.User> user = findUser(address)
                .filter(found ->
                        found.getCredentialVersion() == FileAccounts.computeFingerprint(entry.getPasswordHash()));
        if (user.isEmpty()) {
            return Optional.of("the node has not loaded address=%s with this password hash".formatted(address));
        }
        String mailbox;
        try {
            mailbox = Optional.ofNullable(user.get().findCachedMailbox()).orElseGet(user.get()::resolveMailbox);
        } catch (UnknownAccountException failure) {
            return Optional.of(String.valueOf(failure.getMessage()));
        }
        if (store.findIdOwner(mailbox).filter(owner -> !owner.equals(address)).isPresent()
                || (!mailbox.equals(address)
                        && findUser(mailbox)
                                .flatMap(MailboxAssignments::findCurrentMailbox)
                                .equals(Optional.of(mailbox)))) {
            return Optional.of(describeSharing(address, mailbox));
        }
        result.matches().add(new Match(lineIndex, address, mailbox));
        return Optional.empty();
    }

    private Optional<UserStore.User> findUser(String address) {
        return store.findUsers(List.of(address)).stream()
                .filter(user -> user.getAddresses().contains(address))
                .findFirst();
    }
}

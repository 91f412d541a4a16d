package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mailbox.client.FolderSearch;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import io.stageflow.mail.search.TextCondition;
import io.stageflow.mail.search.TextCondition.HeaderText;
import io.stageflow.mail.search.TextCondition.SentDate;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * SEARCH. Each key filters a set of UIDs, cheapest key first, so a key reads only the messages that are still eligible.
 */
final class SearchCommand {
    private static final int MAX_KEY_COUNT = 256;

    /** The estimated size of a search's sets and bitmaps. */
    private static final int BYTES_PER_MESSAGE = 8;

    /** The bodies that a search reads ahead, the chunks of the current one, and the range that it inverts. */
    private static final int MAX_SCAN_BYTES = 14 * Body.CHUNK_SIZE_BYTES;

    /** The newest messages are those that the index may lack. More than these are indexed instead of scanned. */
    private static final int PREFETCHED_MESSAGE_COUNT = 32;

    /** What evaluating a key reads, in ascending order of cost. */
    private enum Cost {
        NOTHING,
        SUMMARIES,
        INDEX
    }

    private record Key(Cost cost, BiFunction<FolderSearch, SequenceSet, SequenceSet> filter) {}

    private final ImapContext context;
    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final CommandReader reader;

    private final SequenceSet sequencesWithoutBody = new SequenceSet();
    private final Map<Long, StoredMessage> newestMessages = new HashMap<>();
    private final Map<TextCondition, MailSearch.StartedSearch> startedSearches = new HashMap<>();

    /** The meaning of a wildcard depends on the synchronization, which follows the parsing. */
    private final List<Runnable> setResolutions = new ArrayList<>();

    private @Nullable TextCondition firstCondition;
    private Charset charset = UTF_8;
    private boolean comparesModSequences;
    private int keyCount;

    SearchCommand(ImapContext context, ImapConnection connection, SelectedFolder folder, CommandReader reader) {
        this.context = context;
        this.connection = connection;
        this.folder = folder;
        this.reader = reader;
    }

    void writeResult(boolean usesUids) throws IOException {
        SearchResponse response = new SearchResponse(connection, folder, usesUids, SearchResponse.readOptions(reader));
        if (reader.acceptKeyword("CHARSET")) {
            readCharset();
        }
        SequenceSet matches = findMatches();
        response.writeMatches(reader.getTag(), matches, comparesModSequences);
    }

    /** Runs the search with which SORT and THREAD end. */
    SequenceSet findMatchesAfterCharset() throws IOException {
        readCharset();
        return findMatches();
    }

    /** Whether the search had the key MODSEQ. */
    boolean comparesModSequences() {
        return comparesModSequences;
    }

    private void readCharset() throws IOException {
        try {
            charset = Charset.forName(reader.readString());
        } catch (IllegalArgumentException _) {
            throw ImapException.createNo("[BADCHARSET (UTF-8 US-ASCII)] The charset is unknown");
        }
    }

    private SequenceSet findMatches() throws IOException {
        Key key = readConjunction('\n');
        // The result includes every message that was delivered before the command (I8).
        if (!prefetchFirstCondition()) {
            folder.synchronize(/* mayExpunge= */ false);
            startedSearches.clear();
            newestMessages.clear();
            prefetchFirstCondition();
        }
        setResolutions.forEach(Runnable::run);
        reserveMemory(0);
        FolderSearch filters = new FolderSearch(
                folder.client,
                folder.folderId,
                folder.state,
                folder::getSequenceBlocks,
                newestMessages,
                this::reserveScanMemory);
        SequenceSet matches = key.filter().apply(filters, folder.view.copyUids());
        if (key.cost() != Cost.NOTHING && !matches.isEmpty()) {
            // A key gives an arbitrary result for a message that was expunged before or during its reads.
            matches = SequenceSets.computeDifference(matches, folder.readUnreportedExpunges());
        } else if (!folder.unreportedExpunges.isEmpty()) {
            matches = SequenceSets.computeDifference(matches, folder.unreportedExpunges);
        }
        if (!sequencesWithoutBody.isEmpty()) {
            reportLostBodies(filters);
        }
        return matches;
    }

    /**
     * Sends the requests of the first text key together. Returns true if their replies show that the view is current.
     * They cover only the messages of the view. A large folder's requests wait until it has content memory.
     */
    private boolean prefetchFirstCondition() throws IOException {
        long messageCount = folder.view.getMessageCount();
        if (firstCondition == null
                || messageCount == 0
                || messageCount * BYTES_PER_MESSAGE > SessionMemory.MIN_CONTENT_BYTES) {
            return false;
        }
        MailSearch.StartedSearch search = startSearch(firstCondition);
        CompletableFuture<?> blocks = folder.prefetchSequenceBlocks();
        List<Long> newestUids = folder.view
                .iterateUidBatches(
                        SequenceSets.createRange(
                                Math.max(0, messageCount - PREFETCHED_MESSAGE_COUNT) + 1, messageCount + 1),
                        PREFETCHED_MESSAGE_COUNT)
                .next();
        MailboxReply reply;
        try {
            reply = folder.readMessages(newestUids, /* includesHeaderExcerpts= */ false);
        } catch (MailboxException rejection) {
            throw SelectedFolder.createSelectionFailure(rejection);
        } finally {
            connection.awaitMailbox(blocks);
        }
        startedSearches.put(firstCondition, search);
        reply.getMessagesList().forEach(message -> newestMessages.put(message.getUid(), message));
        return folder.isCurrent(reply);
    }

    private MailSearch.StartedSearch startSearch(TextCondition condition) {
        return context.search()
                .startSearch(folder.client.mailbox(), List.of(condition), folder.state.getLastSequence());
    }

    /** A message that was expunged and reclaimed during the search is no loss. */
    private void reportLostBodies(FolderSearch filters) throws IOException {
        SequenceSet uids = SequenceSets.computeDifference(folder.view.copyUids(), folder.readUnreportedExpunges());
        long lostCount = SequenceSets.countSequences(filters.filterBySequence(uids, sequencesWithoutBody));
        if (lostCount > 0) {
            connection.writeLine("* NO Messages whose content no longer exists were searched as empty: " + lostCount);
        }
    }

    /** A search that the index answers needs no memory for bodies, so it does not wait for other searches' scans. */
    private void reserveScanMemory(long messageCount) {
        reserveMemory(Math.min(MAX_SCAN_BYTES, messageCount * 2 * Body.CHUNK_SIZE_BYTES));
    }

    private void reserveMemory(long scanBytes) {
        connection.reserveContentMemory(folder.view.getMessageCount() * BYTES_PER_MESSAGE + scanBytes);
    }

    private Key readConjunction(char terminator) throws IOException {
        List<Key> keys = new ArrayList<>();
        do {
            keys.add(readKey());
        } while (reader.peekCharacter() != terminator);
        return createConjunction(keys);
    }

    private Key readKey() throws IOException {
        if (++keyCount > MAX_KEY_COUNT) {
            throw ImapException.createBad("[LIMIT] A search has at most " + MAX_KEY_COUNT + " keys");
        }
        if (reader.acceptCharacter('(')) {
            Key conjunction = readConjunction(')');
            reader.expectCharacter(')');
            return conjunction;
        }
        return readArguments(reader.readKeyword());
    }

    private Key readArguments(String name) throws IOException {
        return switch (name) {
            case "ALL" -> new Key(Cost.NOTHING, (_, uids) -> uids);
            case "NOT" -> negateKey(readKey());
            case "OR" -> negateKey(createConjunction(List.of(negateKey(readKey()), negateKey(readKey()))));
            case "UID" -> matchSet(reader.readToken(""), /* usesUids= */ true);
            case "RECENT" -> matchUids(folder.recentUids);
            case "OLD" -> negateKey(readArguments("RECENT"));
            case "NEW" -> createConjunction(List.of(readArguments("RECENT"), readArguments("UNSEEN")));
            case "SEEN", "ANSWERED", "FLAGGED", "DELETED", "DRAFT" ->
                new Key(Cost.SUMMARIES, (filters, uids) -> filters.filterByFlag(uids, SystemFlag.valueOf(name)));
            case "UNSEEN", "UNANSWERED", "UNFLAGGED", "UNDELETED", "UNDRAFT", "UNKEYWORD" ->
                negateKey(readArguments(name.substring(2)));
            case "KEYWORD" -> {
                String keyword = reader.readString();
                yield new Key(Cost.SUMMARIES, (filters, uids) -> filters.filterByKeyword(uids, keyword));
            }
            case "MODSEQ" -> readModSequenceKey();
            case "LARGER", "SMALLER" -> {
                long sizeBytes = reader.readNumber();
                yield new Key(
                        Cost.SUMMARIES,
                        (filters, uids) -> name.equals("LARGER")
                                ? filters.filterBySize(uids, sizeBytes + 1, Long.MAX_VALUE)
                                : filters.filterBySize(uids, 0, sizeBytes));
            }
            case "BEFORE", "ON", "SINCE" -> {
                SentDate days = readDays(name);
                yield new Key(
                        Cost.SUMMARIES,
                        (filters, uids) -> filters.filterByDay(uids, days.startEpochDay(), days.endEpochDay()));
            }
            case "SENTBEFORE", "SENTON", "SENTSINCE" -> matchText(readDays(name));
            case "FROM", "TO", "CC", "BCC", "SUBJECT" -> matchText(new HeaderText(name, reader.readText(charset)));
            case "HEADER" -> matchText(new HeaderText(reader.readString(), reader.readText(charset)));
            case "BODY" -> matchText(new TextCondition.BodyText(reader.readText(charset)));
            case "TEXT" -> matchText(new TextCondition.MessageText(reader.readText(charset)));
            default -> {
                if (Character.isLetter(name.charAt(0))) {
                    throw ImapException.createBad("The search key is unknown");
                }
                yield matchSet(name, /* usesUids= */ false);
            }
        };
    }

    /** A message has one mod-sequence for all flags, so the name and type of an entry have no effect. */
    private Key readModSequenceKey() throws IOException {
        if (reader.peekCharacter() == '"') {
            reader.readString();
            if (!List.of("PRIV", "SHARED", "ALL").contains(reader.readKeyword())) {
                throw ImapException.createBad("Expected priv, shared or all");
            }
        }
        long changedSince = Math.max(0, reader.readModSequence() - 1);
        folder.modSequences.requireModSequences();
        comparesModSequences = true;
        return new Key(
                Cost.SUMMARIES,
                (_, uids) -> SequenceSets.computeIntersection(
                        uids, folder.readModifiedUids(changedSince).uids()));
    }

    private SentDate readDays(String name) throws IOException {
        long day = ImapSyntax.parseEpochDay(reader.readString());
        return name.endsWith("BEFORE")
                ? new SentDate(Long.MIN_VALUE, day)
                : new SentDate(day, name.endsWith("ON") ? day + 1 : Long.MAX_VALUE);
    }

    private static Key createConjunction(List<Key> keys) {
        List<Key> sortedKeys =
                keys.stream().sorted(Comparator.comparing(Key::cost)).toList();
        return new Key(sortedKeys.getLast().cost(), (filters, uids) -> {
            SequenceSet remaining = uids;
            for (Key key : sortedKeys) {
                remaining = remaining.isEmpty() ? remaining : key.filter().apply(filters, remaining);
            }
            return remaining;
        });
    }

    private static Key negateKey(Key key) {
        return new Key(
                key.cost(),
                (filters, uids) ->
                        SequenceSets.computeDifference(uids, key.filter().apply(filters, uids)));
    }

    private static Key matchUids(SequenceSet expectedUids) {
        return new Key(Cost.NOTHING, (_, uids) -> SequenceSets.computeIntersection(uids, expectedUids));
    }

    private Key matchSet(String text, boolean usesUids) {
        SequenceSet expectedUids = new SequenceSet();
        setResolutions.add(() -> expectedUids.addAll(folder.view.resolveSet(text, usesUids, false)));
        return matchUids(expectedUids);
    }

    private Key matchText(TextCondition condition) {
        if (firstCondition == null) {
            firstCondition = condition;
        }
        return new Key(
                Cost.INDEX,
                (filters, uids) -> filters.filterByText(
                        uids,
                        Objects.requireNonNullElseGet(startedSearches.remove(condition), () -> startSearch(condition)),
                        sequencesWithoutBody::add));
    }
}

package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.SequenceBlock;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import io.stageflow.mail.search.TextCondition;
import io.stageflow.mail.search.TextCondition.HeaderText;
import io.stageflow.mail.search.TextCondition.SentDate;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * SEARCH. Each key filters a set of UIDs, cheapest key first, so a key reads only the messages that are still eligible.
 */
final class SearchCommand {
    private static final int MAX_KEY_COUNT = 256;

    /** What evaluating a key reads, in ascending order of cost. */
    private enum Cost {
        NOTHING,
        INDEX,
        RECORDS
    }

    private record Key(Cost cost, java.util.function.UnaryOperator<SequenceSet> filter) {}

    private final MailSearch search;
    private final SelectedFolder folder;
    private final CommandReader reader;

    private final SequenceSet sequencesWithoutBody = new SequenceSet();
    private Charset charset = UTF_8;
    private int keyCount;

    SearchCommand(MailSearch search, SelectedFolder folder, CommandReader reader) {
        this.search = search;
        this.folder = folder;
        this.reader = reader;
    }

    void writeResult(ImapConnection connection, boolean usesUids) throws IOException {
        if (reader.acceptKeyword("CHARSET")) {
            try {
                charset = Charset.forName(reader.readString());
            } catch (IllegalArgumentException _) {
                throw ImapException.createNo("[BADCHARSET (UTF-8 US-ASCII)] The charset is unknown");
            }
        }
        Key key = readConjunction('\n');
        SequenceSet matches = key.filter().apply(folder.view.copyUids());
        if (key.cost() != Cost.NOTHING) {
            // Of an expunged message, only its numbers are still known.
            matches = SequenceSets.computeDifference(matches, folder.unreportedExpunges);
        }
        if (!sequencesWithoutBody.isEmpty()) {
            connection.writeLine("* NO Messages whose content no longer exists were searched as empty: "
                    + SequenceSets.countSequences(sequencesWithoutBody));
        }
        StringBuilder response = new StringBuilder("* SEARCH");
        for (SequenceSet.Range range : matches.listRanges()) {
            long offset = usesUids ? 0 : folder.view.findNumber(range.start()) - range.start();
            for (long uid = range.start(); uid < range.end(); uid++) {
                if (response.append(' ').append(uid + offset).length() > Body.CHUNK_SIZE_BYTES) {
                    connection.writeText(response.toString());
                    response.setLength(0);
                }
            }
        }
        connection.writeLine(response.toString());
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
            case "ALL" -> new Key(Cost.NOTHING, uids -> uids);
            case "NOT" -> negateKey(readKey());
            case "OR" -> negateKey(createConjunction(List.of(negateKey(readKey()), negateKey(readKey()))));
            case "UID" -> matchUids(folder.view.resolveSet(reader.readToken(""), true, false));
            case "RECENT" -> matchUids(folder.recentUids);
            case "OLD" -> negateKey(readArguments("RECENT"));
            case "NEW" -> createConjunction(List.of(readArguments("RECENT"), readArguments("UNSEEN")));
            case "SEEN", "ANSWERED", "FLAGGED", "DELETED", "DRAFT" -> matchRecords(SystemFlag.valueOf(name)::isSetOn);
            case "UNSEEN", "UNANSWERED", "UNFLAGGED", "UNDELETED", "UNDRAFT", "UNKEYWORD" ->
                negateKey(readArguments(name.substring(2)));
            case "KEYWORD" -> {
                long mask = Keywords.findMask(folder.state, reader.readString());
                yield matchRecords(message -> (message.getKeywordMask() & mask) != 0);
            }
            case "LARGER", "SMALLER" -> {
                long sizeBytes = reader.readNumber();
                yield matchRecords(message -> name.equals("LARGER")
                        ? message.getSizeBytes() > sizeBytes
                        : message.getSizeBytes() < sizeBytes);
            }
            case "BEFORE", "ON", "SINCE" -> {
                SentDate days = readDays(name);
                yield matchRecords(message -> {
                    long day = Math.floorDiv(
                            message.getReceivedEpochSeconds(),
                            Duration.ofDays(1).toSeconds());
                    return day >= days.startEpochDay() && day < days.endEpochDay();
                });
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
                yield matchUids(folder.view.resolveSet(name, false, false));
            }
        };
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
        return new Key(sortedKeys.getLast().cost(), uids -> {
            SequenceSet remaining = uids;
            for (Key key : sortedKeys) {
                remaining = remaining.isEmpty() ? remaining : key.filter().apply(remaining);
            }
            return remaining;
        });
    }

    private static Key negateKey(Key key) {
        return new Key(
                key.cost(),
                uids -> SequenceSets.computeDifference(uids, key.filter().apply(uids)));
    }

    private static Key matchUids(SequenceSet expectedUids) {
        return new Key(Cost.NOTHING, uids -> SequenceSets.computeIntersection(uids, expectedUids));
    }

    private Key matchRecords(Predicate<StoredMessage> predicate) {
        return new Key(Cost.RECORDS, uids -> {
            SequenceSet matches = new SequenceSet();
            readMessages(uids).filter(predicate).forEach(message -> matches.add(message.getUid()));
            return matches;
        });
    }

    private Key matchText(TextCondition condition) {
        return new Key(Cost.INDEX, uids -> {
            long[] hits = search.findMatches(
                            folder.client.mailbox(),
                            List.of(condition),
                            folder.state.getLastSequence(),
                            createCandidateSource(uids))
                    .getFirst();
            return hits.length == 0 ? new SequenceSet() : filterBySequence(uids, new HitCursor(hits));
        });
    }

    private MailSearch.CandidateSource createCandidateSource(SequenceSet uids) {
        return new MailSearch.CandidateSource() {
            @Override
            public java.util.Iterator<MailSearch.Candidate> listCandidates(SequenceSet sequences) {
                return readMessages(filterBySequence(uids, sequences::contains))
                        .map(MailboxStage::createSearchCandidate)
                        .iterator();
            }

            @Override
            public void onMissingBody(MailSearch.Candidate candidate) {
                sequencesWithoutBody.add(candidate.sequence());
            }
        };
    }

    private Stream<StoredMessage> readMessages(SequenceSet uids) {
        return MailboxClient.splitBatches(uids)
                .flatMap(batch -> folder.client.readMessages(folder.folderId, batch).getMessagesList().stream());
    }

    /** Returns the {@code uids} whose output sequence satisfies {@code predicate}. */
    private SequenceSet filterBySequence(SequenceSet uids, LongPredicate predicate) {
        SequenceSet matches = new SequenceSet();
        folder.getSequenceBlocks().forEach(block -> addMatches(MailboxClient.decodeBlock(block), predicate, matches));
        return SequenceSets.computeIntersection(matches, uids);
    }

    private static void addMatches(SequenceBlock block, LongPredicate predicate, SequenceSet matches) {
        long sequence = 0;
        long uid = block.getFirstUid();
        long runStart = uid;
        for (int index = 0; index < block.getSequenceDeltasCount(); index++, uid++) {
            sequence += block.getSequenceDeltas(index);
            if (!predicate.test(sequence)) {
                if (runStart < uid) {
                    matches.addRange(runStart, uid);
                }
                runStart = uid + 1;
            }
        }
        matches.addRange(runStart, uid);
    }

    /** Tests membership in a sorted array, in constant time while the tested values ascend through it. */
    private static final class HitCursor implements LongPredicate {
        private final long[] hits;
        private int position;

        HitCursor(long[] hits) {
            this.hits = hits;
        }

        @Override
        public boolean test(long sequence) {
            if ((position < hits.length && hits[position] < sequence)
                    || (position > 0 && hits[position - 1] >= sequence)) {
                int index = Arrays.binarySearch(hits, sequence);
                position = index >= 0 ? index : -index - 1;
            }
            boolean isHit = position < hits.length && hits[position] == sequence;
            position += isHit ? 1 : 0;
            return isHit;
        }
    }
}

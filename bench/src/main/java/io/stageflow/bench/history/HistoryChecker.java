package io.stageflow.bench.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the contents of mailboxes with what the senders were promised. Thread-safe. */
public final class HistoryChecker {
    private static final int MAX_EXAMPLE_COUNT = 20;

    /** A broken promise. */
    public enum Violation {
        LOST,
        DUPLICATED,
        REORDERED,
        CORRUPTED,
        DELIVERED_WITHOUT_ACCEPTANCE,
        NOT_FOUND_BY_SEARCH
    }

    /**
     * The outcome of a check.
     *
     * @param deliveryCount copies of accepted messages that were read back
     * @param deliveredWithoutReplyCount unanswered transactions that were delivered, and which their senders would
     *     repeat
     */
    public record Result(
            long deliveryCount,
            long searchCount,
            long deliveredWithoutReplyCount,
            Map<Violation, Long> violations,
            List<String> examples) {
        public static Result combineResults(List<Result> results) {
            Map<Violation, Long> violations = new EnumMap<>(Violation.class);
            results.forEach(result ->
                    result.violations.forEach((violation, count) -> violations.merge(violation, count, Long::sum)));
            return new Result(
                    results.stream().mapToLong(Result::deliveryCount).sum(),
                    results.stream().mapToLong(Result::searchCount).sum(),
                    results.stream()
                            .mapToLong(Result::deliveredWithoutReplyCount)
                            .sum(),
                    violations,
                    results.stream()
                            .flatMap(result -> result.examples.stream())
                            .limit(MAX_EXAMPLE_COUNT)
                            .toList());
        }
    }

    private final Map<Long, Transaction> transactionsById = new HashMap<>();
    private final Map<Integer, List<Transaction>> transactionsByMailbox = new HashMap<>();
    private final Map<Violation, Long> violations = new EnumMap<>(Violation.class);
    private final List<String> examples = new ArrayList<>();
    private final Set<Long> deliveredWithoutReplyIds = new HashSet<>();
    private long deliveryCount;
    private long searchCount;

    public HistoryChecker(List<Transaction> transactions) {
        for (Transaction transaction : transactions) {
            transactionsById.put(transaction.id(), transaction);
            for (int mailbox : transaction.mailboxes()) {
                transactionsByMailbox
                        .computeIfAbsent(mailbox, _ -> new ArrayList<>(1))
                        .add(transaction);
            }
        }
    }

    /** Returns every mailbox that a transaction named, the busiest first. */
    public List<Integer> listMailboxes() {
        return transactionsByMailbox.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .map(Map.Entry::getKey)
                .toList();
    }

    public @Nullable Transaction findTransaction(long transactionId) {
        return transactionsById.get(transactionId);
    }

    /** Checks one mailbox. {@code folders} holds each folder's messages in UID order. */
    public synchronized void checkMailbox(int mailbox, List<List<History.StoredMessage>> folders) {
        Set<Long> foundIds = new HashSet<>();
        for (List<History.StoredMessage> folder : folders) {
            Map<Long, Long> lastIdsByConnection = new HashMap<>();
            for (History.StoredMessage message : folder) {
                long id = message.transactionId();
                Transaction transaction = transactionsById.get(id);
                if (transaction == null || !transaction.mayBeIn(mailbox)) {
                    addViolation(Violation.DELIVERED_WITHOUT_ACCEPTANCE, mailbox, id);
                } else if (!foundIds.add(id)) {
                    addViolation(Violation.DUPLICATED, mailbox, id);
                } else if (lastIdsByConnection.merge(transaction.connectionId(), id, Math::max) != id) {
                    addViolation(Violation.REORDERED, mailbox, id);
                } else if (message.sizeBytes() != transaction.sizeBytes()
                        || message.checksum() != transaction.checksum()) {
                    addViolation(Violation.CORRUPTED, mailbox, id);
                } else if (transaction.outcome() == Transaction.Outcome.ACCEPTED) {
                    deliveryCount++;
                } else {
                    deliveredWithoutReplyIds.add(id);
                }
            }
        }
        for (Transaction transaction : transactionsByMailbox.getOrDefault(mailbox, List.of())) {
            if (transaction.outcome() == Transaction.Outcome.ACCEPTED
                    && transaction.mayBeIn(mailbox)
                    && !foundIds.contains(transaction.id())) {
                addViolation(Violation.LOST, mailbox, transaction.id());
            }
        }
    }

    public synchronized void checkSearch(int mailbox, History.StoredMessage message, List<Long> foundUids) {
        searchCount++;
        if (!foundUids.contains(message.uid())) {
            addViolation(Violation.NOT_FOUND_BY_SEARCH, mailbox, message.transactionId());
        }
    }

    public synchronized Result getResult() {
        return new Result(
                deliveryCount,
                searchCount,
                deliveredWithoutReplyIds.size(),
                new EnumMap<>(violations),
                List.copyOf(examples));
    }

    private void addViolation(Violation violation, int mailbox, long transactionId) {
        violations.merge(violation, 1L, Long::sum);
        if (examples.size() < MAX_EXAMPLE_COUNT) {
            examples.add(violation + " mailbox=user" + mailbox + " transactionId=" + transactionId);
        }
    }
}

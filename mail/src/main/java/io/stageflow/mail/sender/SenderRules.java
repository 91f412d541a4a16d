package io.stageflow.mail.sender;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderRule;
import io.stageflow.mail.proto.SenderRule.Action;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The ranges that operators have allowed or blocked: a last-writer-wins map that every node holds in full. Thread-safe.
 */
public final class SenderRules {
    /** All rules, with as many cleared ones, fit in one gossip message. */
    public static final int MAX_RULE_COUNT = 400;

    private static final Comparator<SenderRule> PRECEDENCE =
            Comparator.comparingLong(SenderRule::getVersion).thenComparing(SenderRule::getAction);

    /** An active rule. */
    public record Entry(IpRange range, Action action) {}

    private final Map<IpRange, SenderRule> rules = new LinkedHashMap<>();
    private volatile List<Entry> activeEntries = List.of();
    private Runnable changeListener = () -> {};

    /** {@code listener} runs after each change, possibly on an event loop, and must not block. */
    public synchronized void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Sets the action for {@code range}; {@code NONE} clears its rule. */
    public synchronized void setRule(IpRange range, Action action, long epochMillis) {
        SenderRule previous = rules.getOrDefault(range, SenderRule.getDefaultInstance());
        if (action == Action.NONE
                ? !rules.containsKey(range)
                : previous.getAction() == Action.NONE && activeEntries.size() >= MAX_RULE_COUNT) {
            throw new IllegalArgumentException(
                    action == Action.NONE
                            ? "there is no rule for " + range
                            : "the limit of %d rules is reached; clear some, or use wider ranges"
                                    .formatted(MAX_RULE_COUNT));
        }
        mergeRules(List.of(SenderRule.newBuilder()
                .setAddressHigh(range.high())
                .setAddressLow(range.low())
                .setPrefixLength(range.prefixLength())
                .setAction(action)
                .setVersion(Math.max(epochMillis, previous.getVersion() + 1))
                .build()));
    }

    public synchronized void mergeRules(List<SenderRule> otherRules) {
        boolean hasChanged = false;
        for (SenderRule rule : otherRules) {
            IpRange range = getRange(rule);
            if (PRECEDENCE.compare(rule, rules.getOrDefault(range, SenderRule.getDefaultInstance())) > 0) {
                rules.put(range, rule);
                hasChanged = true;
            }
        }
        if (hasChanged) {
            rules.values().stream()
                    .sorted(Comparator.comparing((SenderRule rule) -> rule.getAction() == Action.NONE)
                            .thenComparing(PRECEDENCE.reversed()))
                    .skip(2L * MAX_RULE_COUNT)
                    .map(SenderRules::getRange)
                    .toList()
                    .forEach(rules::remove);
            activeEntries = rules.values().stream()
                    .filter(rule -> rule.getAction() != Action.NONE)
                    .sorted(Comparator.comparingInt(SenderRule::getPrefixLength).reversed())
                    .map(rule -> new Entry(getRange(rule), rule.getAction()))
                    .toList();
            changeListener.run();
        }
    }

    /** Returns the active and the cleared rules, for {@link #mergeRules}. */
    public synchronized List<SenderRule> exportRules() {
        return List.copyOf(rules.values());
    }

    /** Returns the active rules, narrowest range first. */
    public List<Entry> listEntries() {
        return activeEntries;
    }

    /** Returns the action of the narrowest range that contains the address, without allocation. */
    Action findAction(long addressHigh, long addressLow) {
        List<Entry> entries = activeEntries;
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).range().containsAddress(addressHigh, addressLow)) {
                return entries.get(index).action();
            }
        }
        return Action.NONE;
    }

    private static IpRange getRange(SenderRule rule) {
        return new IpRange(rule.getAddressHigh(), rule.getAddressLow(), rule.getPrefixLength());
    }
}

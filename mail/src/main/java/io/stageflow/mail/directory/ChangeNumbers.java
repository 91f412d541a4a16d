package io.stageflow.mail.directory;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The values of OpenLDAP's contextCSN: the newest change from each serverID, as {@code time#count#serverID#0}. */
record ChangeNumbers(Map<String, String> valuesByServerId) {
    static final ChangeNumbers NONE = new ChangeNumbers(Map.of());

    static ChangeNumbers parseValues(Collection<String> values) {
        Map<String, String> valuesByServerId = new TreeMap<>();
        for (String value : values) {
            String[] fields = value.split("#", -1);
            valuesByServerId.merge(
                    fields.length > 2 ? fields[2] : "",
                    value,
                    (left, right) -> left.compareTo(right) < 0 ? right : left);
        }
        return new ChangeNumbers(valuesByServerId);
    }

    List<String> listValues() {
        return List.copyOf(valuesByServerId.values());
    }

    boolean isEmpty() {
        return valuesByServerId.isEmpty();
    }

    ChangeNumbers mergeWith(ChangeNumbers other) {
        return parseValues(Stream.concat(listValues().stream(), other.listValues().stream())
                .toList());
    }

    boolean containsChange(String value) {
        return containsChanges(parseValues(List.of(value)));
    }

    boolean containsChanges(ChangeNumbers other) {
        return mergeWith(other).equals(this);
    }
}

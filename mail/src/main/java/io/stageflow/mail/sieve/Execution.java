package io.stageflow.mail.sieve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The variables, the actions and the step count of one run of a script. */
final class Execution {
    /** The internal variable of RFC 5232. */
    static final String FLAGS_VARIABLE = "";

    static final int MAX_STORE_COUNT = 32;

    /** RFC 5229 requires 4,000 characters, and that longer values are truncated. */
    private static final int MAX_VARIABLE_LENGTH = 4096;

    private static final int STEPS_PER_FLAG_CHARACTER = 16;

    final Script.Input input;
    long stepCount;
    boolean isStopped;
    boolean keepsImplicitly = true;

    final long stepLimit;
    private final Map<String, String> variables = new HashMap<>();
    private final Map<@Nullable String, Actions.Store> storesByFolderName = new LinkedHashMap<>();
    private final List<String> redirectAddresses = new ArrayList<>();
    private List<String> matchVariables = List.of();
    private Actions.@Nullable Vacation vacation;

    Execution(Script.Input input, long stepLimit) {
        this.stepLimit = stepLimit;
        this.input = input;
    }

    void countSteps(long count) {
        stepCount += count;
        if (stepCount > stepLimit) {
            throw new SieveException("the script exceeds its limit of " + stepLimit + " steps");
        }
    }

    List<String> expandTexts(List<Template> templates) {
        return templates.stream().map(template -> template.expandText(this)).toList();
    }

    String getVariable(String name) {
        return variables.getOrDefault(name, "");
    }

    void setVariable(String name, String value) {
        variables.put(name, truncateValue(value));
    }

    String getMatchVariable(int index) {
        return index < matchVariables.size() ? matchVariables.get(index) : "";
    }

    void setMatchVariables(List<String> values) {
        matchVariables = values.stream().map(Execution::truncateValue).toList();
    }

    /** Returns the distinct flags of space-separated lists, by their names in lower case. */
    Map<String, String> parseFlags(List<String> flagLists) {
        Map<String, String> flags = new LinkedHashMap<>();
        for (String flagList : flagLists) {
            countSteps((long) STEPS_PER_FLAG_CHARACTER * flagList.length());
            Stream.of(flagList.split(" ", 0))
                    .filter(flag -> !flag.isEmpty())
                    .forEach(flag -> flags.putIfAbsent(flag.toLowerCase(Locale.ROOT), flag));
        }
        return flags;
    }

    /** A second store into a folder replaces the flags of the first (RFC 5232 section 3). */
    void addStore(@Nullable String folderName, @Nullable List<Template> flags, boolean createsFolder) {
        Actions.Store earlier = storesByFolderName.get(folderName);
        List<String> flagLists = flags == null ? List.of(getVariable(FLAGS_VARIABLE)) : expandTexts(flags);
        storesByFolderName.put(
                folderName,
                new Actions.Store(
                        folderName,
                        List.copyOf(parseFlags(flagLists).values()),
                        createsFolder || (earlier != null && earlier.createsFolder())));
        if (storesByFolderName.size() > MAX_STORE_COUNT) {
            throw new SieveException("the script stores the message in more than " + MAX_STORE_COUNT + " folders");
        }
    }

    void addRedirect(String address) {
        if (redirectAddresses.stream().noneMatch(address::equalsIgnoreCase)) {
            redirectAddresses.add(address);
        }
        if (redirectAddresses.size() > Script.MAX_REDIRECT_COUNT) {
            throw new SieveException("the script has more than " + Script.MAX_REDIRECT_COUNT + " redirects");
        }
    }

    void setVacation(Actions.Vacation vacation) {
        if (this.vacation != null) {
            throw new SieveException("the script runs vacation twice");
        }
        this.vacation = vacation;
    }

    Actions finishActions() {
        if (keepsImplicitly) {
            addStore(null, null, /* createsFolder= */ false);
        }
        return new Actions(List.copyOf(storesByFolderName.values()), redirectAddresses, vacation);
    }

    private static String truncateValue(String value) {
        return value.length() > MAX_VARIABLE_LENGTH ? value.substring(0, MAX_VARIABLE_LENGTH) : value;
    }
}

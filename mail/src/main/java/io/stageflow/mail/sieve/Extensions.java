package io.stageflow.mail.sieve;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The extensions that one script has required, and what its compilation has found. */
public final class Extensions {
    private static final List<String> NAMES = List.of(
            "body",
            "comparator-i;ascii-casemap",
            "comparator-i;ascii-numeric",
            "comparator-i;octet",
            "copy",
            "date",
            "envelope",
            "fileinto",
            "imap4flags",
            "mailbox",
            "regex",
            "relational",
            "subaddress",
            "variables");
    private static final List<String> SENDING_NAMES = List.of("vacation", "vacation-seconds");

    private final boolean canSend;
    private final Set<String> requiredNames = new HashSet<>();

    private long regexStepCount;

    Extensions(boolean canSend) {
        this.canSend = canSend;
    }

    /** {@code canSend} says whether mail can leave the cluster. */
    public static List<String> listNames(boolean canSend) {
        return canSend ? Stream.concat(NAMES.stream(), SENDING_NAMES.stream()).toList() : NAMES;
    }

    void addName(SyntaxNode command, String name) {
        if (SENDING_NAMES.contains(name)) {
            checkCanSend(command, name);
            requiredNames.add("vacation");
        } else if (!NAMES.contains(name)) {
            throw command.createError("the extension \"" + name + "\" is not supported");
        }
        requiredNames.add(name);
    }

    boolean containsName(String name) {
        return requiredNames.contains(name);
    }

    void checkRequired(SyntaxNode node, String name) {
        if (!containsName(name)) {
            throw node.createError("needs require \"" + name + "\" at the start of the script");
        }
    }

    /** Compiles {@code key}. All keys of a script together have the step limit of one run. */
    void checkRegex(SyntaxNode test, String key, Collation collation) {
        try {
            RegexKey regex = RegexKey.createKey(key, collation);
            regexStepCount += regex.getCompilationStepCount();
            if (regexStepCount > Script.MAX_STEP_COUNT) {
                throw new SieveException("the regular expressions of the script are too large");
            }
            regex.compilePattern();
        } catch (SieveException failure) {
            throw test.createError(String.valueOf(failure.getMessage()));
        }
    }

    void checkCanSend(SyntaxNode node, String action) {
        if (!canSend) {
            throw new SieveException(
                    node.lineNumber(),
                    action + " is unavailable, because this server sends no mail: smtp.smarthost is not set");
        }
    }
}

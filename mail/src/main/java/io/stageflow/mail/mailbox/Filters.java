package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.SieveScript;
import java.util.Optional;

/** The names and limits of scripts and outbound mail, which the mailbox stage shares with its clients. */
public final class Filters {
    /** The mark of the keys that have outbound messages. */
    public static final String OUTBOUND_MARK = "outbound";

    public static final int MAX_SCRIPT_COUNT = 32;
    public static final int MAX_TOTAL_SIZE_BYTES = 256 * 1024;

    /** RFC 5804 1.6 requires this length. */
    public static final int MAX_NAME_LENGTH = 128;

    /** No mailbox has this prefix, because addresses are in lower case. */
    private static final String FORWARD_PREFIX = "Forward:";

    private Filters() {}

    /** Returns the key that queues the mail of aliases for {@code address}, which is in another domain. */
    public static String createForwardKey(String address) {
        return FORWARD_PREFIX + address;
    }

    public static boolean isForwardKey(String key) {
        return key.startsWith(FORWARD_PREFIX);
    }

    public static String getForwardAddress(String forwardKey) {
        return forwardKey.substring(FORWARD_PREFIX.length());
    }

    /** A name becomes a file name in an export, so it has no slash. */
    public static boolean isValidScriptName(String name) {
        return name.matches("[^\\p{Cc}\\u2028\\u2029\\uFFFD/]{1," + MAX_NAME_LENGTH + "}");
    }

    public static Optional<SieveScript> findScript(ScriptSet scripts, String name) {
        return scripts.getScriptsList().stream()
                .filter(script -> script.getName().equals(name))
                .findFirst();
    }

    public static Optional<SieveScript> findActiveScript(ScriptSet scripts) {
        return scripts.getScriptsList().stream()
                .filter(SieveScript::getIsActive)
                .findFirst();
    }

    public static FilterReply.Refusal checkLimits(int scriptCount, long totalSizeBytes) {
        if (scriptCount > MAX_SCRIPT_COUNT) {
            return FilterReply.Refusal.TOO_MANY_SCRIPTS;
        }
        return totalSizeBytes > MAX_TOTAL_SIZE_BYTES ? FilterReply.Refusal.SCRIPTS_TOO_LARGE : FilterReply.Refusal.NONE;
    }

    public static long sumSizes(ScriptSet scripts) {
        return scripts.getScriptsList().stream()
                .mapToLong(script -> script.getContent().size())
                .sum();
    }
}

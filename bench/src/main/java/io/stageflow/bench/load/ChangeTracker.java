package io.stageflow.bench.load;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What one session with QRESYNC (RFC 7162) knows of its folder, and which changes the server still owes it. */
final class ChangeTracker {
    private static final Pattern HIGHEST_MOD_SEQUENCE = Pattern.compile("\\[HIGHESTMODSEQ (\\d+)]");
    private static final Pattern FETCHED = Pattern.compile("\\* \\d+ FETCH (?=.*?UID (\\d+)).*?MODSEQ \\((\\d+)\\)");

    private final long selectedModSequence;
    private final Set<Long> changedUids = new TreeSet<>();
    private long knownModSequence;

    /** {@code knownModSequence} is 0 for a client that has never synchronized the folder. */
    ChangeTracker(long knownModSequence, long selectedModSequence) {
        this.knownModSequence = knownModSequence;
        this.selectedModSequence = selectedModSequence;
    }

    /** Returns 0 if the responses to SELECT have none. */
    static long findHighestModSequence(List<String> responses) {
        Matcher code = HIGHEST_MOD_SEQUENCE.matcher(String.join("\n", responses));
        return code.find() ? Long.parseLong(code.group(1)) : 0;
    }

    boolean hasSynchronized() {
        return knownModSequence > 0;
    }

    void recordFullSynchronization() {
        knownModSequence = selectedModSequence;
        changedUids.clear();
    }

    String formatCommand() {
        return "UID FETCH 1:* (FLAGS) (CHANGEDSINCE " + knownModSequence + " VANISHED)";
    }

    /** Nobody may expunge {@code uid}. */
    void recordStore(long uid, List<String> responses) {
        for (String response : responses) {
            Matcher fetched = FETCHED.matcher(response);
            if (fetched.lookingAt()
                    && Long.parseLong(fetched.group(1)) == uid
                    && Long.parseLong(fetched.group(2)) > knownModSequence) {
                changedUids.add(uid);
            }
        }
    }

    /** Takes the responses to {@link #formatCommand}. */
    void checkChanges(List<String> responses) throws IOException {
        long highestModSequence = Math.max(knownModSequence, selectedModSequence);
        for (String response : responses) {
            Matcher fetched = FETCHED.matcher(response);
            if (fetched.lookingAt()) {
                changedUids.remove(Long.valueOf(fetched.group(1)));
                highestModSequence = Math.max(highestModSequence, Long.parseLong(fetched.group(2)));
            }
        }
        if (!changedUids.isEmpty()) {
            throw new IOException("The changes since modSequence=" + knownModSequence + " lack uids=" + changedUids);
        }
        knownModSequence = highestModSequence;
    }
}

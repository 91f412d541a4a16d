package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.proto.FilterResult;
import io.stageflow.mail.proto.VacationHistory;

/** Allows one vacation reply per sender and period. */
final class VacationReplies {
    private static final byte[] HISTORY_KEY = MailboxLayout.FILTER.createKey(0, 2);

    /** The minimum of RFC 5230 4.2. */
    private static final int MAX_REMEMBERED_COUNT = 1000;

    private VacationReplies() {}

    /** Returns whether the reply of {@code result} is due, and then remembers it. */
    static boolean recordReply(KeyedState state, FilterResult result, long epochSeconds) {
        VacationHistory history = Codec.decodeTrusted(VacationHistory::parseFrom, state.get(HISTORY_KEY));
        int index = history.getReplyIdsList().indexOf(result.getReplyId());
        if (index >= 0 && history.getExpiryEpochSeconds(index) > epochSeconds) {
            return false;
        }
        VacationHistory.Builder changed = VacationHistory.newBuilder();
        int count = history.getReplyIdsCount();
        for (index = Math.max(0, count - MAX_REMEMBERED_COUNT); index < count; index++) {
            if (history.getExpiryEpochSeconds(index) > epochSeconds) {
                changed.addReplyIds(history.getReplyIds(index))
                        .addExpiryEpochSeconds(history.getExpiryEpochSeconds(index));
            }
        }
        changed.addReplyIds(result.getReplyId()).addExpiryEpochSeconds(epochSeconds + result.getReplyPeriodSeconds());
        state.put(HISTORY_KEY, changed.build().toByteArray());
        return true;
    }

    static void deleteHistory(KeyedState state) {
        state.delete(HISTORY_KEY);
    }
}

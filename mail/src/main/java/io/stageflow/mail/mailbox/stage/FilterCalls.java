package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterQuery;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.ScriptSet;

/** The commands and queries about scripts and outbound mail. */
final class FilterCalls {
    private FilterCalls() {}

    static FilterReply applyCommand(KeyedState state, FilterCommand command, long epochSeconds) {
        FilterReply.Builder reply = FilterReply.newBuilder();
        OutboundQueue outbound = new OutboundQueue(state, epochSeconds);
        switch (command.getActionCase()) {
            case PUT_SCRIPT, ACTIVATE_SCRIPT, DELETE_SCRIPT, RENAME_SCRIPT, REPLACE_SCRIPTS ->
                reply.setRefusal(ScriptStore.applyCommand(state, command));
            case ERASE -> {
                ScriptStore.writeScripts(state, ScriptSet.getDefaultInstance());
                VacationReplies.deleteHistory(state);
                reply.setHasOutbound(outbound.eraseMessages());
            }
            case CLAIM_OUTBOUND -> reply.addAllOutbound(outbound.claimMessages());
            case COMPLETE_OUTBOUND -> outbound.completeMessages(command.getCompleteOutbound());
            case ACTION_NOT_SET -> throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        return reply.build();
    }

    static FilterReply runQuery(KeyedView state, FilterQuery query) {
        CommandConditions.requireVersion4(state);
        FilterReply.Builder reply = FilterReply.newBuilder();
        switch (query.getSubjectCase()) {
            case SCRIPTS -> reply.setScripts(ScriptStore.readScripts(state));
            case INPUT -> reply.setInput(ScriptStore.readInput(state));
            case DUE_EPOCH_SECONDS ->
                reply.setHasOutbound(OutboundQueue.hasDueMessage(state, query.getDueEpochSeconds()));
            case SUBJECT_NOT_SET -> throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        return reply.build();
    }
}

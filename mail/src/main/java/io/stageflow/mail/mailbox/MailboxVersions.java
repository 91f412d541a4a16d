package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.KeyedView;

/** The gate of the mailbox stage's newest version. The stage's package documentation lists what it changes. */
public final class MailboxVersions {
    public static final int NEWEST = 4;

    private MailboxVersions() {}

    /** If false, a command or an item must write exactly what release b4d3e84c writes (I14). */
    public static boolean hasVersion4(KeyedView state) {
        return state.getStageVersion() >= 4;
    }
}

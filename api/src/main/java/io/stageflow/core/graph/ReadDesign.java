package io.stageflow.core.graph;

/** Prototypes of the read path, for one comparison. See journal/read-path.md. */
public enum ReadDesign {
    /** The leader confirms its term before it answers. */
    LEADER_CONFIRMS,

    WITNESS,

    /** Like WITNESS. The sender caches results, and the leader only reports that their key has not changed. */
    VALIDATED_CACHE,

    /** The session runs on its mailbox's leader, and the entry node relays its bytes. */
    SESSION_AT_LEADER;

    private static final long WINDOW_SECONDS = Long.getLong("stageflow.readDesignWindowSeconds", 0);

    /** With the system property, all processes of a host change the design together, by the wall clock. */
    public static ReadDesign getCurrent(long epochMillis) {
        return WINDOW_SECONDS == 0 ? WITNESS : values()[(int) (epochMillis / 1000 / WINDOW_SECONDS % values().length)];
    }
}

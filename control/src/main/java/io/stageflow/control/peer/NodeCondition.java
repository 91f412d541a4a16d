package io.stageflow.control.peer;

/** What a node has concluded from comparing its delays with those of its partners, in ascending order of severity. */
public enum NodeCondition {
    HEALTHY,
    /** It has, or recently had, less spare CPU than its partners. It takes over no leadership. */
    BUSY,
    /** It is starved of CPU, or its disk or network is slow. It gets only work that no other node can do in time. */
    SLOW,
    /** Its last heartbeat left more than an interval late, so any response may take seconds. */
    STALLED
}

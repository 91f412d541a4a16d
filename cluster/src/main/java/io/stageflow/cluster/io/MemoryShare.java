package io.stageflow.cluster.io;

/** The division of a node's memory budget (I1). The percentages add up to 100. */
public enum MemoryShare {
    SOURCE_BODIES(15),
    CLIENT_READS(10),
    STAGE_QUEUES(6),
    STORE_CACHE(2),
    MESSAGE_LOG(12),
    PUSHED_RECORDS(10),
    RAFT_LOGS(10),
    TRANSPORT(10),
    FORWARDED_DELIVERIES(4),
    DEFERRED_STAGES(11),
    APPLICATION(10);

    private final int percent;

    MemoryShare(int percent) {
        this.percent = percent;
    }

    public long getBytes(NodeEnvironment environment) {
        return getBytes(environment.getMemoryBudgetBytes());
    }

    public long getBytes(long budgetBytes) {
        return budgetBytes * percent / 100;
    }
}

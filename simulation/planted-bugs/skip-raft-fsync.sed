# source: cluster/src/main/java/io/stageflow/cluster/raft/wal/WalSegments.java
# faults: CLUSTER_POWER_LOSS
# seed: 13
/\.sync\(\);/d

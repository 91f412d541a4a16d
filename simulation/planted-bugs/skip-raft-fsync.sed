# source: cluster/src/main/java/io/stageflow/cluster/raft/wal/WalSegments.java
# faults: CLUSTER_POWER_LOSS
# seed: 76
/\.sync\(\);/d

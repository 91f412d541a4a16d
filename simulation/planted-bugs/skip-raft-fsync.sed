# source: cluster/src/main/java/io/stageflow/cluster/raft/WalSegments.java
# faults: CLUSTER_POWER_LOSS
# seed: 0
/\.sync\(\);/d

# source: cluster/src/main/java/io/stageflow/cluster/log/repair/CopysetRepair.java
# faults: RESTART_DURING_OUTAGE
# seed: 0
s/\.filter\(nodeId -> !context\.isLost\(nodeId\)\);/.filter(nodeId -> !context.isLost(nodeId) \&\& !context.membership().isSuspected(nodeId));/

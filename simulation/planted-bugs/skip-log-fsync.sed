# source: cluster/src/main/java/io/stageflow/cluster/log/SegmentFiles.java
# faults: KILL
# seed: 0
/file\.sync\(\);/d

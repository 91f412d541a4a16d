# source: cluster/src/main/java/io/stageflow/cluster/log/store/SegmentFiles.java
# faults: KILL
# seed: 13
/file\.sync\(\);/d

# source: cluster/src/main/java/io/stageflow/cluster/log/store/SegmentFiles.java
# faults: KILL
# seed: 63
/file\.sync\(\);/d

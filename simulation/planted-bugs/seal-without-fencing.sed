# source: cluster/src/main/java/io/stageflow/cluster/log/store/StreamTable.java
# faults: REPLACED_WRITER
# seed: 55
/stream\.isFenced \|= /d

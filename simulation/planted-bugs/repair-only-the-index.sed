# source: cluster/src/main/java/io/stageflow/cluster/log/store/SegmentReader.java
# faults: FILE_DAMAGE,FILE_DAMAGE,DISK_REPLACEMENT
# seed: 9
s/ && segments\.isBatchStored\(batch\)//

# cluster/src/main/java/io/stageflow/cluster/log/SegmentFiles.java
/file\.sync\(\);/d

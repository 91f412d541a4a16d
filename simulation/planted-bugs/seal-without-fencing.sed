# cluster/src/main/java/io/stageflow/cluster/log/StreamTable.java
/stream\.isFenced \|= /d

# cluster/src/main/java/io/stageflow/cluster/raft/WalSegments.java
/\.sync\(\);/d

# cluster/src/main/java/io/stageflow/cluster/log/LogReplica.java
s/stream != null && stream\.isFenced/false/

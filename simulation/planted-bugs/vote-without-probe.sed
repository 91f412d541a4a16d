# cluster/src/main/java/io/stageflow/cluster/raft/VoteRestriction.java
s/return GroupLog\.RECENCY_ORDER.*;/return true;/

# source: cluster/src/main/java/io/stageflow/cluster/raft/group/VoteRestriction.java
# faults: WIPE,STALLED_DISK,KILL
# seed: 13
s/return GroupLog\.RECENCY_ORDER.*;/return true;/

# source: cluster/src/main/java/io/stageflow/cluster/raft/group/MemberChanges.java
# faults: ALTERNATING_OUTAGES
# seed: 21
s/if \(members\.getIsDemotion\(\)\)/if (members.getIsDemotion() \&\& promotedId.isEmpty())/

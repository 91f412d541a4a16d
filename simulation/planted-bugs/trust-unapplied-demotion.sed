# source: cluster/src/main/java/io/stageflow/cluster/raft/recovery/ProbeReports.java
# faults: ALTERNATING_OUTAGES
# seed: 10
s/if \(isDemotionInEffect\(\)\) \{/if (isDemotionInEffect() || (getBestReport().getVoterIdsCount() == 2 \&\& getBestReport().getPendingMembersIndex() == 0 \&\& getBestReport().getApplied().getMembers().getVoterIdsCount() == 3 \&\& reports.keySet().containsAll(getBestReport().getVoterIdsList()))) {/
s/return getBestAppliedState\(\)\.getMembers\(\)\.getVoterIdsList\(\);/return getBestReport().getVoterIdsList();/

# source: cluster/src/main/java/io/stageflow/cluster/log/repair/MemberExclusions.java
# faults: RESTART_DURING_OUTAGE
# seed: 94
s/confirmedIncarnations\.remove\(witness\);/& table.updateExclusions(List.of(), own -> isOwn(own) \&\& !isNeeded(own));/

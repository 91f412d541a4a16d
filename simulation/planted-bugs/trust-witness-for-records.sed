# source: cluster/src/main/java/io/stageflow/cluster/log/repair/MemberExclusions.java
# faults: RESTART_DURING_OUTAGE
# seed: 11
s/stored\.contains\(witnessed\) \? witnessed : markIncomplete\(witnessed\)/witnessed/

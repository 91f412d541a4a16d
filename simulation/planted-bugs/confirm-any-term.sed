# source: cluster/src/main/java/io/stageflow/cluster/raft/group/WitnessChecks.java
# faults: PAUSE_IN_ISOLATION
# seed: 9
s/term == witnesses\.getTerm\(\) && //

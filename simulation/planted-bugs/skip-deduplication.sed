# source: cluster/src/main/java/io/stageflow/cluster/partition/KeyedStateMachine.java
# faults: FRAME_DUPLICATION
# seed: 4
s/applied\.contains\(record\.getSequence\(\)\)/false/

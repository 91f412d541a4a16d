# source: cluster/src/main/java/io/stageflow/cluster/keyed/KeyedStateMachine.java
# faults: FRAME_DUPLICATION
# seed: 0
s/applied\.contains\(record\.getSequence\(\)\)/false/

# source: cluster/src/main/java/io/stageflow/cluster/takeover/StreamTakeover.java
# faults: POWER_LOSS,FRAME_LOSS
# seed: 55
s/predecessor == 0 \|\| finishedSequences\.contains\(predecessor\)/!resequencersBySequence.containsKey(predecessor)/

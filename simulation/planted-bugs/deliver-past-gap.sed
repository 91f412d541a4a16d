# cluster/src/main/java/io/stageflow/cluster/execution/StreamTakeover.java
s/predecessor == 0 \|\| finishedSequences\.contains\(predecessor\)/!resequencersBySequence.containsKey(predecessor)/

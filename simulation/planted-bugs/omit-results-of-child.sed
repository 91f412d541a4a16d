# source: cluster/src/main/java/io/stageflow/cluster/deferred/ResultExporter.java
# faults: KILL,JOIN
# seed: 0
s/omittedSequences\.addAll\(omitted\)/omittedSequences.addAll(SequenceSets.createRange(1, endSequence))/

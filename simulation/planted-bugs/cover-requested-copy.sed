# source: cluster/src/main/java/io/stageflow/cluster/deferred/ResultImporter.java
# faults: KILL,WIPE,DRAIN
# seed: 5
s/reply\.message\(\)\.getSequencesList\(\)/request.getCopy().getSequencesList()/

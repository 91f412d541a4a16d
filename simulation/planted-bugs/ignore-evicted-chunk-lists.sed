# source: cluster/src/main/java/io/stageflow/cluster/log/repair/OrphanChunks.java
# faults: WIPE,KILL
# seed: 16
s/(mergeRecords\(stream, window\.records\(\), archived\))/\1.stream().filter(record -> !record.hasInput || !record.listLiveLocations().isEmpty()).toList()/

# source: cluster/src/main/java/io/stageflow/cluster/archive/BlockUpdate.java
# faults: KILL
# seed: 39
s/: commitIndex\(row, objects\)/: evictRecords(objects, listing, true).thenCompose(_ -> commitIndex(row, objects))/

# source: cluster/src/main/java/io/stageflow/cluster/log/store/ArchiveTier.java
# faults: KILL
# seed: 16
/isStored ->/,$ s/if \(!membership\.getMap\(\)\.hasArchive\(\)\) \{/if (isStored) {/

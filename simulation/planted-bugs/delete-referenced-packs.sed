# source: cluster/src/main/java/io/stageflow/cluster/archive/BlockObjects.java
# faults: KILL
# seed: 49
s/superseded\.removeIf\(name -> name\.generation\(\) > committed\.getGeneration\(\)\);/superseded.addAll(listedNames.stream().filter(name -> name.generation() < committed.getGeneration()).toList());/

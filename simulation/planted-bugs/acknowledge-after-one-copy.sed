# source: cluster/src/main/java/io/stageflow/cluster/log/append/PairAppender.java
# faults: KILL
# seed: 20
s/first\.thenAcceptBoth\(second,/first.thenAcceptBoth(first,/
s/one\.getIncarnation\(\) != other\.getPeerIncarnation\(\)|other\.getIncarnation\(\) != one\.getPeerIncarnation\(\)/false/

# cluster/src/main/java/io/stageflow/cluster/log/PairAppender.java
s/first\.thenAcceptBoth\(second,/first.thenAcceptBoth(first,/
s/one\.getIncarnation\(\) != other\.getPeerIncarnation\(\)|other\.getIncarnation\(\) != one\.getPeerIncarnation\(\)/false/

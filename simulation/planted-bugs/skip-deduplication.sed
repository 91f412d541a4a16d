# cluster/src/main/java/io/stageflow/cluster/keyed/KeyedStateMachine.java
s/applied\.contains\(record\.getSequence\(\)\)/false/

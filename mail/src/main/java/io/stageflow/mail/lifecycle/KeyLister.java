package io.stageflow.mail.lifecycle;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Enumerates the keys of the mailbox stage. Thread-safe. */
public interface KeyLister {
    int getPartitionCount();

    /** Returns the partitions whose background work this node does. Each has one such node. */
    List<Integer> listAssignedPartitions();

    /** Returns the next keys, from the start if {@code previousKey} is null. The last page is empty. Blocks. */
    List<String> listKeys(int partitionId, @Nullable String previousKey);
}

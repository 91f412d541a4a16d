package io.stageflow.core.scheduler;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One FIFO queue per {@link Priority}. The highest priority goes first, but a waiting priority is served after it has
 * been skipped {@link #MAX_SKIP_COUNT} times, which is its minimum share. Not thread-safe.
 */
public final class PriorityTaskQueue<T> {
    static final int MAX_SKIP_COUNT = 64;

    private final List<ArrayDeque<T>> queues =
            Stream.of(Priority.values()).map(_ -> new ArrayDeque<T>()).toList();
    private final int[] skipCounts = new int[queues.size()];
    private int size;

    @SuppressWarnings("EnumOrdinal") // The declaration order of Priority is its meaning.
    public void add(Priority priority, T task) {
        queues.get(priority.ordinal()).add(task);
        size++;
    }

    public @Nullable T poll() {
        int selectedIndex = -1;
        for (int index = 0; index < queues.size(); index++) {
            if (!queues.get(index).isEmpty() && (selectedIndex < 0 || ++skipCounts[index] > MAX_SKIP_COUNT)) {
                selectedIndex = index;
            }
        }
        if (selectedIndex < 0) {
            return null;
        }
        skipCounts[selectedIndex] = 0;
        size--;
        return queues.get(selectedIndex).remove();
    }

    public int size() {
        return size;
    }
}

package io.stageflow.core.scheduler;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link TaskExecutor}. Its daemon threads start on demand and exit when idle.
 *
 * <p>Cancelling the future of a running task frees its slot for a new thread, so that a hung task stops nothing else.
 */
public final class ThreadPool implements TaskExecutor {
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /** bin/node.options maps it to a negative nice value. */
    private static final int BOOSTED_THREAD_PRIORITY = 7;

    private final ThreadFactory threadFactory;
    private final int threadPriority;
    private final Set<Thread> threads = new HashSet<>();
    private final int maxThreadCount;
    private final EventLoop eventLoop;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition taskAdded = lock.newCondition();
    private final PriorityTaskQueue<Task<?>> queue = new PriorityTaskQueue<>();
    private int threadCount;
    private int idleThreadCount;
    private boolean isBoosted;

    public ThreadPool(String name, int maxThreadCount, EventLoop eventLoop) {
        this(name, Thread.NORM_PRIORITY, maxThreadCount, eventLoop);
    }

    private ThreadPool(String name, int threadPriority, int maxThreadCount, EventLoop eventLoop) {
        this.threadFactory = Thread.ofPlatform().name(name).daemon().factory();
        this.threadPriority = threadPriority;
        this.maxThreadCount = maxThreadCount;
        this.eventLoop = eventLoop;
    }

    /** Creates a pool whose threads get less of a saturated core than ordinary ones, but still a substantial share. */
    public static ThreadPool createLowPriorityPool(String name, int maxThreadCount, EventLoop eventLoop) {
        return new ThreadPool(name, Thread.MIN_PRIORITY + 1, maxThreadCount, eventLoop);
    }

    /** Creates a pool whose threads get little more than the idle time of a core. */
    static ThreadPool createLowestPriorityPool(String name, int maxThreadCount, EventLoop eventLoop) {
        return new ThreadPool(name, Thread.MIN_PRIORITY, maxThreadCount, eventLoop);
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> callable) {
        Task<T> task = new Task<>(priority, callable);
        lock.lock();
        try {
            queue.add(priority, task);
            wakeThread();
        } finally {
            lock.unlock();
        }
        return task;
    }

    @Override
    public int getThreadCount() {
        return maxThreadCount;
    }

    @Override
    public void setBoosted(boolean isBoosted) {
        lock.lock();
        try {
            if (isBoosted != this.isBoosted) {
                this.isBoosted = isBoosted;
                threads.forEach(this::applyPriority);
            }
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // A thread would otherwise inherit the priority of its creator.
    private void applyPriority(Thread thread) {
        thread.setPriority(isBoosted ? BOOSTED_THREAD_PRIORITY : threadPriority);
    }

    private void wakeThread() {
        if (queue.size() > idleThreadCount && threadCount < maxThreadCount) {
            threadCount++;
            threads.removeIf(thread -> !thread.isAlive());
            Thread thread = threadFactory.newThread(this::runTasks);
            applyPriority(thread);
            thread.start();
            threads.add(thread);
        }
        taskAdded.signal();
    }

    private void runTasks() {
        Task<?> task = takeTask();
        while (task != null) {
            task.run();
            task = task.holdsSlot.getAndSet(false) ? takeTask() : null;
        }
    }

    /** Returns the next task, or releases the thread's slot and returns null after the idle timeout. */
    private @Nullable Task<?> takeTask() {
        lock.lock();
        try {
            idleThreadCount++;
            awaitTask();
            idleThreadCount--;
            Task<?> task = queue.poll();
            if (task == null) {
                threadCount--;
            } else {
                task.holdsSlot.set(true);
            }
            return task;
        } finally {
            lock.unlock();
        }
    }

    private void awaitTask() {
        long remainingNanos = IDLE_TIMEOUT_NANOS;
        while (queue.size() == 0 && remainingNanos > 0) {
            try {
                remainingNanos = taskAdded.awaitNanos(remainingNanos);
            } catch (InterruptedException _) {
                return; // The previous task left the flag set; an idle thread may always exit.
            }
        }
    }

    private final class Task<T> extends CompletableFuture<T> {
        private final Callable<T> callable;
        private final Executor completionExecutor;
        private final AtomicBoolean holdsSlot = new AtomicBoolean();

        Task(Priority priority, Callable<T> callable) {
            this.completionExecutor = priority == Priority.INTERACTIVE ? eventLoop::executePromptly : eventLoop;
            this.callable = callable;
        }

        void run() {
            try {
                T result = callable.call();
                completionExecutor.execute(() -> complete(result));
            } catch (Exception | Error failure) {
                completionExecutor.execute(() -> completeExceptionally(failure));
            }
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            if (holdsSlot.getAndSet(false)) {
                lock.lock();
                try {
                    threadCount--;
                    wakeThread();
                } finally {
                    lock.unlock();
                }
            }
            return super.cancel(mayInterruptIfRunning);
        }
    }
}

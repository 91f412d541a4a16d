package io.stageflow.simulation.deferred;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A thread of low priority on a saturated node. While {@code isStarved}, its tasks end only when it is boosted. */
final class StarvedExecutor implements TaskExecutor {
    private final TaskExecutor executor;
    private final BooleanSupplier isStarved;
    private CompletableFuture<Void> boost = new CompletableFuture<>();

    private StarvedExecutor(TaskExecutor executor, BooleanSupplier isStarved) {
        this.executor = executor;
        this.isStarved = isStarved;
    }

    /** Returns {@code environment} with executors of this class for low priorities. */
    static NodeEnvironment wrapEnvironment(NodeEnvironment environment, BooleanSupplier isStarved) {
        return (NodeEnvironment) Proxy.newProxyInstance(
                NodeEnvironment.class.getClassLoader(),
                new Class<?>[] {NodeEnvironment.class},
                (_, method, arguments) -> {
                    Object result = method.invoke(environment, arguments);
                    return method.getName().equals("createLowPriorityExecutor")
                            ? new StarvedExecutor((TaskExecutor) result, isStarved)
                            : result;
                });
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
        return isStarved.getAsBoolean()
                ? boost.thenCompose(_ -> executor.submit(priority, task))
                : executor.submit(priority, task);
    }

    @Override
    public int getThreadCount() {
        return executor.getThreadCount();
    }

    @Override
    public void setBoosted(boolean isBoosted) {
        if (isBoosted) {
            boost.complete(null);
        } else if (boost.isDone()) {
            boost = new CompletableFuture<>();
        }
    }
}

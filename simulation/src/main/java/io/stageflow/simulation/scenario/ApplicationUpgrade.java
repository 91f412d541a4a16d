package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;

/**
 * Replaces version 1 of the {@link ListGraph}, which throws for some items, with version 2, and retries those items.
 */
final class ApplicationUpgrade {
    private final ScenarioCluster cluster;
    private final History history;

    ApplicationUpgrade(ScenarioCluster cluster) {
        this.cluster = cluster;
        this.history = cluster.history;
    }

    /** Installs version 2, and restarts each node at a random time, all within {@code duration}. */
    void scheduleUpgrade(Duration duration) {

        cluster.simulation.schedule(cluster.drawDuration(duration.dividedBy(2)), () -> {
            cluster.traceEvent("install version=2");
            history.application.installedVersion = 2;
            for (SimulatedMachine<Client> machine : cluster.listMachines()) {
                cluster.simulation.schedule(cluster.drawDuration(duration.dividedBy(2)), () -> {
                    if (machine.isRunning() && !cluster.isRetired(machine)) {
                        machine.kill();
                        cluster.ensureRunning(machine);
                    }
                });
            }
        });
    }

    /** Starts a retry in each partition that has failed items, and returns the operations that await one. */
    List<Operation> retryFailedItems() {
        List<Operation> operations = history.listOperations().stream()
                .filter(operation -> !operation.referencesByKey.keySet().containsAll(operation.failedKeys))
                .toList();
        cluster.runClient(
                cluster.drawMachine(),
                client -> operations.stream()
                        .flatMap(operation -> operation.failedKeys.stream())
                        .map(client.node.getMembership().getMap()::findPartitionId)
                        .distinct()
                        .forEach(partitionId -> retryFirstPage(client, partitionId)));
        return operations;
    }

    private static void retryFirstPage(Client client, int partitionId) {
        FailedItemClient items = client.node.getFailedItemClient();
        Futures.handleResult(
                client.environment,
                items.readPage(partitionId, FailedItemClient.LOWEST_ID, 0)
                        .thenCompose(page -> items.retryItems(partitionId, page.items())),
                _ -> {},
                _ -> {});
    }
}

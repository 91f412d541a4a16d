package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedMachine;
import java.util.SplittableRandom;

/**
 * The I/O errors, stalls and losses of a node's key-value store. Each method returns the action that ends its fault.
 */
record StoreFaults(ScenarioCluster cluster, SplittableRandom random) {
    /** The node must recover from this one by itself. */
    Runnable failWrites(SimulatedMachine<Client> machine) {
        cluster.markDiskFaulty(machine);
        if (machine.isRunning()) {
            machine.getKeyValueStore().failInBackground();
        }
        return () -> {};
    }

    Runnable failReads(SimulatedMachine<Client> machine) {
        machine.getKeyValueStore().setReadFailureInterval(1 << random.nextInt(8));
        return () -> machine.getKeyValueStore().setReadFailureInterval(0);
    }

    Runnable stallWrites(SimulatedMachine<Client> machine) {
        machine.getKeyValueStore().setStalled(machine.isRunning());
        return () -> machine.getKeyValueStore().setStalled(false);
    }

    /** Kills the other nodes, so that {@code machine} logs entries that cannot commit before it loses its store. */
    Runnable loseStoreAfterOutage(SimulatedMachine<Client> machine, DataLossGuard guard) {
        cluster.listMachines().stream().filter(other -> other != machine).forEach(SimulatedMachine::kill);
        return () -> {
            if (guard.selectMachine(machine) == machine && !cluster.isRetired(machine)) {
                machine.replaceKeyValueStore(null);
            }
            cluster.listMachines().forEach(cluster::ensureRunning);
        };
    }

    /** Empties the store or rolls it back to {@code image}, and leaves the other files. */
    Runnable replaceStore(SimulatedMachine<Client> machine, SimulatedMachine.StorageImage image) {
        boolean isRollback = random.nextBoolean();
        // The index of another disk describes other segments of the same names, as if these had been overwritten.
        if (isRollback && !machine.descendsFrom(image)) {
            cluster.markLatentDamage(machine);
        }
        machine.replaceKeyValueStore(isRollback ? image : null);
        return () -> cluster.ensureRunning(machine);
    }
}

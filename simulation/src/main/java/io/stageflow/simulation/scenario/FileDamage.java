package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import java.util.List;
import java.util.SplittableRandom;

/** Deletes, truncates or overwrites one file of any kind, while its node runs or just before a restart. */
record FileDamage(ScenarioCluster cluster, DataLossGuard guard, SplittableRandom random) {
    private enum Kind {
        DELETE,
        TRUNCATE,
        OVERWRITE
    }

    void damageRandomFile(SimulatedMachine<Client> machine) {
        SimulatedDisk disk = machine.getDisk();
        List<String> paths = disk.listPaths();
        if (paths.isEmpty()) {
            return;
        }
        if (random.nextBoolean()) {
            machine.kill();
        }
        String path = paths.get(random.nextInt(paths.size()));
        // Overwriting is the rarest, because afterwards no other machine may lose data.
        Kind kind = Kind.values()[random.nextInt(9) / 4];
        cluster.traceEvent(kind + " path=" + path);
        guard.markUnverified(machine);
        switch (kind) {
            case DELETE -> disk.destroyFile(path);
            case TRUNCATE -> disk.truncateRandomly(path);
            case OVERWRITE -> {
                disk.overwriteRandomRange(path);
                cluster.markLatentDamage(machine);
            }
        }
    }
}

package io.stageflow.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A network partition between a random set of machines and the others. */
final class RandomPartition {
    enum Mode {
        ONE_WAY,
        FLAPPING
    }

    private static final Duration MAX_FLAP_INTERVAL = Duration.ofSeconds(1);

    private final ScenarioCluster cluster;
    private final Mode mode;
    private final List<Integer> firstSide = new ArrayList<>();
    private final List<Integer> secondSide = new ArrayList<>();
    private boolean isHealed;

    /** Starts the partition. */
    RandomPartition(ScenarioCluster cluster, SplittableRandom random, Mode mode) {
        this.cluster = cluster;
        this.mode = mode;
        cluster.listMachines()
                .forEach(machine -> (random.nextBoolean() ? firstSide : secondSide).add(machine.getNodeId()));
        setBlocked(true);
    }

    void heal() {
        setBlocked(false);
        isHealed = true;
    }

    private void setBlocked(boolean isBlocked) {
        if (isHealed) {
            return;
        }
        setLinksBlocked(firstSide, secondSide, isBlocked);
        if (mode == Mode.FLAPPING) {
            setLinksBlocked(secondSide, firstSide, isBlocked);
            cluster.simulation.schedule(cluster.drawDuration(MAX_FLAP_INTERVAL), () -> setBlocked(!isBlocked));
        }
    }

    private void setLinksBlocked(List<Integer> senderIds, List<Integer> targetIds, boolean isBlocked) {
        senderIds.forEach(senderId -> targetIds.forEach(
                targetId -> cluster.machines.getNetwork().setLinkBlocked(senderId, targetId, isBlocked)));
    }
}

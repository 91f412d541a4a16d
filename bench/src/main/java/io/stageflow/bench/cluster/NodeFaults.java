package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Faults that are applied to the processes and files of a {@link LocalCluster} from outside. Each method blocks until
 * its fault has ended.
 */
public record NodeFaults(LocalCluster cluster, SplittableRandom random) {
    private static final Duration SHORT_PAUSE = Duration.ofMillis(450);
    private static final Duration SHORT_RUN = Duration.ofMillis(50);
    private static final int FLIPPED_BIT_COUNT = 8;

    /** What happens to a node before it runs again. */
    public enum Kind {
        KILL,
        PAUSE,
        WIPE,
        ROLLBACK,
        CORRUPTION
    }

    public void injectFault(Kind kind, int nodeId, Duration outage) throws IOException, InterruptedException {
        List<Integer> nodeIds = List.of(nodeId);
        if (cluster.findNodes(nodeIds).isEmpty()) {
            return; // The generator on the machine of nodeId injects the fault.
        }
        if (kind == Kind.PAUSE) {
            pauseNodes(nodeIds, outage);
            return;
        }
        Path dataDirectory = Path.of(cluster.findNodes(nodeIds).getFirst().dataDir());
        Path image = Path.of(dataDirectory + ".image");
        if (kind == Kind.ROLLBACK) {
            cluster.sendSignal("STOP", nodeIds);
            Directories.copyTree(dataDirectory, image);
            cluster.sendSignal("CONT", nodeIds);
            Thread.sleep(outage);
        }
        cluster.killNodes(nodeIds);
        if (kind == Kind.ROLLBACK) {
            Directories.deleteTree(dataDirectory);
            Files.move(image, dataDirectory);
        } else if (kind == Kind.WIPE) {
            Directories.deleteTree(dataDirectory);
        } else if (kind == Kind.CORRUPTION) {
            flipBits(dataDirectory);
        }
        Thread.sleep(outage);
        cluster.restartNode(nodeId);
    }

    public void pauseNodes(List<Integer> nodeIds, Duration duration) throws IOException, InterruptedException {
        cluster.sendSignal("STOP", nodeIds);
        try {
            Thread.sleep(duration);
        } finally {
            cluster.sendSignal("CONT", nodeIds);
        }
    }

    /** Keeps the nodes paused for 90% of {@code duration}, in pauses shorter than a failure timeout. */
    public void pauseRepeatedly(List<Integer> nodeIds, Duration duration) throws IOException, InterruptedException {
        for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
            pauseNodes(nodeIds, SHORT_PAUSE);
            Thread.sleep(SHORT_RUN);
        }
    }

    private void flipBits(Path dataDirectory) throws IOException {
        List<Path> files = Directories.listTree(dataDirectory).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .toList();
        for (int count = 0; count < FLIPPED_BIT_COUNT; count++) {
            Path path = files.get(random.nextInt(files.size()));
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long offset = random.nextLong(file.length());
                System.out.println("Flipping a bit at offset=" + offset + " of " + path);
                file.seek(offset);
                int value = file.read();
                file.seek(offset);
                file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
            }
        }
    }
}

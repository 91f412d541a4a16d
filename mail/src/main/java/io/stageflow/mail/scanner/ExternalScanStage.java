package io.stageflow.mail.scanner;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.ServiceCrashException;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.ScannerFindings;
import io.stageflow.mail.score.Verdicts;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the findings of external scanners to an envelope. Every scanner reads every message once. */
public final class ExternalScanStage implements StatelessStage<Envelope, Envelope> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExternalScanStage.class);

    /**
     * After this many worker crashes without a completed scan, the daemon is taken for the cause. Its scans then fail,
     * because the runtime repeats failed items at once, but interrupted ones in sequence.
     */
    private static final int MAX_CONSECUTIVE_CRASH_COUNT = 3;

    private final List<ExternalScanner> scanners;
    private final AtomicBoolean isAvailable = new AtomicBoolean(true);
    private final AtomicInteger consecutiveCrashCount = new AtomicInteger();

    public ExternalScanStage(List<ExternalScanner> scanners) {

        this.scanners = List.copyOf(scanners);
    }

    @Override
    public Envelope processItem(Envelope envelope, Body body) throws Exception {
        Verdicts verdicts = Verdicts.createForScanners();
        verdicts.applyFindings(envelope.getFindings());
        for (ExternalScanner scanner : scanners) {
            if (scanner.needsScan(envelope)) {
                scanMessage(scanner, envelope, body, verdicts);
            }
        }
        consecutiveCrashCount.set(0);
        return envelope.toBuilder().setFindings(verdicts.toFindings()).build();
    }

    /** Whether a scanner has not seen the message. */
    public boolean needsScan(Envelope envelope) {
        return scanners.stream().anyMatch(scanner -> scanner.needsScan(envelope));
    }

    @Override
    public Envelope addRequestId(Envelope envelope, Supplier<String> requestId) {
        return envelope.toBuilder().setScanId(requestId.get()).build();
    }

    @Override
    public Envelope createFallback(Envelope envelope) {
        return envelope.toBuilder()
                .setFindings(ScannerFindings.newBuilder().setHasFailed(true))
                .build();
    }

    @Override
    public boolean isBlocking() {
        return true;
    }

    /** Exceeds the daemons' timeouts by the default, which covers the lookups and probes. */
    @Override
    public Duration getTimeout() {
        return scanners.stream().map(ExternalScanner::getScanTimeout).reduce(DEFAULT_TIMEOUT, Duration::plus);
    }

    @Override
    public boolean isAvailable() {
        return isAvailable.get();
    }

    /** Pings every daemon and updates {@link #isAvailable}. Blocks; the owner calls it about once a second. */
    public void checkDaemons() {
        for (ExternalScanner scanner : scanners) {
            try {
                scanner.pingDaemon();
            } catch (IOException failure) {
                if (isAvailable.getAndSet(false)) {
                    LOGGER.warn("scanner={} is unavailable: {}", scanner, failure.toString());
                }
                return;
            }
        }
        if (!isAvailable.getAndSet(true)) {
            LOGGER.info("All scanners are available");
        }
    }

    private void scanMessage(ExternalScanner scanner, Envelope envelope, Body body, Verdicts verdicts)
            throws IOException {
        if (isAvailable()) {
            int crashCount = consecutiveCrashCount.get();
            try {
                scanner.scanMessage(envelope, body, verdicts);
                return;
            } catch (ClosedByInterruptException interruption) {
                // A ping from the interrupted thread would fail too, although the daemon may be healthy.
                throw interruption;
            } catch (IOException failure) {
                checkDaemons();
                if (isAvailable()) {
                    // Rspamd answers the ping through another worker, or through the crashed one's replacement.
                    if (failure instanceof Daemon.NoResponseException && crashCount < MAX_CONSECUTIVE_CRASH_COUNT) {
                        // The scans that one crash interrupts count once.
                        consecutiveCrashCount.compareAndSet(crashCount, crashCount + 1);
                        throw new ServiceCrashException("a worker of scanner=" + scanner + " stopped during the scan");
                    }
                    throw failure;
                }
                if (Daemon.isAbortedCall(failure)) {
                    throw new ServiceCrashException("scanner=" + scanner + " stopped during the scan");
                }
            }
        }
        throw new UnavailableException("one of scanners=" + scanners + " is unavailable");
    }
}

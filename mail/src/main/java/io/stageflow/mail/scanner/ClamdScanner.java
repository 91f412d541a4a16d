package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans for viruses with clamd's INSTREAM command.
 *
 * <p>Without the options AlertExceedsMax and AlertEncrypted, clamd also answers OK for content that it skipped. No
 * command reports them, so each {@link ClamdProbe} tests one. No option reports a format that clamd cannot unpack, so
 * {@link ContainerFinder} looks for those.
 */
public final class ClamdScanner implements ExternalScanner {
    private record ProbeRun(Future<List<String>> missingOptions, long startNanos) {}

    private record FreeSpace(long sizeBytes, long probeNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ClamdScanner.class);
    private static final Pattern RESPONSE = Pattern.compile("stream: (?:OK|([ -~]{1,200}) FOUND)\0");
    private static final Duration PROBE_INTERVAL = Duration.ofMinutes(10);
    /** The MaxFileSize of Debian's package, which is lower than clamd's own default. */
    private static final long ASSUMED_MAX_FILE_SIZE_BYTES = 25 << 20;

    private static final Duration SPACE_PROBE_INTERVAL = Duration.ofSeconds(10);
    private static final long MAX_SPACE_PROBE_SIZE_BYTES = 128 << 20;

    private final Daemon daemon;
    private volatile @Nullable ProbeRun lastProbe;
    private volatile @Nullable FreeSpace freeSpace;

    public ClamdScanner(SocketAddress address) {
        this(new Daemon(address, Daemon.DEFAULT_SCAN_TIMEOUT));
    }

    public ClamdScanner(Daemon daemon) {
        this.daemon = daemon;
    }

    /** A scan can take minutes, and a virus is not refused. */
    @Override
    public boolean needsScan(Envelope envelope) {
        return !envelope.getIsBeforeReply();
    }

    @Override
    public void scanMessage(Envelope envelope, Body body, Verdicts verdicts) throws IOException {
        ContainerFinder.Result content = ContainerFinder.findContainers(body);
        if (content.hasAttachment() && awaitMissingOptions().isEmpty()) {
            // The message, its decoded attachment and the unpacked files exist together.
            requireFreeSpace(2 * body.getSizeBytes() + content.inflatedBytes());
        }
        String alert = findAlert(body, () -> {
            var _ = startProbesIfDue();
        });
        String status;
        if (alert != null) {
            verdicts.markUnsafe();
            boolean isSkipped = alert.startsWith(ClamdProbe.LIMIT_ALERT_PREFIX)
                    || alert.startsWith(ClamdProbe.ENCRYPTION_ALERT_PREFIX);
            status = (isSkipped ? "Unscanned (" : "Infected (") + alert + ")";
        } else {
            status = describeScanWithoutAlert(body, content.containers(), verdicts);
        }
        verdicts.setField(Verdicts.Field.VIRUS_STATUS, status);
    }

    private String describeScanWithoutAlert(Body body, Set<Container> containers, Verdicts verdicts)
            throws IOException {
        List<String> missingOptions = awaitMissingOptions();
        for (Container container : containers) {
            if (container.support == Container.Support.NONE
                    || (container.support == Container.Support.PROBED
                            && missingOptions.isEmpty()
                            && findProbeAlert(ClamdProbe.createRarMessage()) == null)) {
                verdicts.markUnsafe();
                return "Unscanned (clamd cannot unpack %s)".formatted(container.label);
            }
        }
        if (missingOptions.contains(ClamdProbe.LIMIT_OPTION) && body.getSizeBytes() > ASSUMED_MAX_FILE_SIZE_BYTES) {
            verdicts.markUnsafe();
        }
        if (!missingOptions.isEmpty()) {
            return "Unverified (clamd lacks %s)".formatted(String.join(", ", missingOptions));
        }
        return containers.isEmpty()
                ? "Clean"
                : "Unverified (clamd may skip files in %s)"
                        .formatted(containers.iterator().next().label);
    }

    /**
     * clamd answers OK for a file that does not fit in its temporary directory. The probe precedes the scan, because
     * clamd caches that answer.
     */
    private void requireFreeSpace(long neededBytes) throws IOException {
        long sizeBytes = Math.min(neededBytes, MAX_SPACE_PROBE_SIZE_BYTES);
        long startNanos = System.nanoTime();
        FreeSpace known = freeSpace;
        if (known != null
                && known.sizeBytes() >= sizeBytes
                && startNanos - known.probeNanos() < SPACE_PROBE_INTERVAL.toNanos()) {
            return;
        }
        if (findProbeAlert(ClamdProbe.createSpaceMessage(sizeBytes)) == null) {
            LOGGER.warn("{} cannot write sizeBytes={} to its TemporaryDirectory", this, sizeBytes);
            throw new IOException("clamd lacks temporary space for sizeBytes=" + sizeBytes);
        }
        freeSpace = new FreeSpace(sizeBytes, startNanos);
    }

    private @Nullable String findProbeAlert(String message) throws IOException {
        return findAlert(Body.wrap(message.getBytes(UTF_8)), () -> {});
    }

    @Override
    public Duration getScanTimeout() {
        return daemon.getScanTimeout();
    }

    @Override
    public void pingDaemon() throws IOException {
        try {
            daemon.expectPong("zPING\0");
        } catch (IOException failure) {
            // The daemon may restart with other options.
            lastProbe = null;
            throw failure;
        }
    }

    @Override
    public String toString() {
        return "clamd at " + daemon;
    }

    /** The probes count toward the time of a scan, so they run concurrently with it, and all scans share them. */
    private synchronized Future<List<String>> startProbesIfDue() {
        ProbeRun run = lastProbe;
        if (run == null
                || run.missingOptions().state() == Future.State.FAILED
                || System.nanoTime() - run.startNanos() > PROBE_INTERVAL.toNanos()) {
            FutureTask<List<String>> task = new FutureTask<>(this::listMissingOptions);
            run = new ProbeRun(task, System.nanoTime());
            lastProbe = run;
            Thread.startVirtualThread(task);
        }
        return run.missingOptions();
    }

    /** A failure of the shared probes would otherwise count against every waiting message. */
    private List<String> awaitMissingOptions() throws IOException {
        try {
            return awaitResult(startProbesIfDue());
        } catch (ClosedByInterruptException interruption) {
            throw interruption;
        } catch (IOException _) {
            return listMissingOptions();
        }
    }

    private List<String> listMissingOptions() throws IOException {
        Set<String> missingOptions = new LinkedHashSet<>();
        List<Future<Optional<String>>> probes =
                ClamdProbe.createProbes().stream().map(this::startProbe).toList();
        for (Future<Optional<String>> probe : probes) {
            awaitResult(probe).ifPresent(missingOptions::add);
        }
        if (!missingOptions.isEmpty()) {
            LOGGER.warn(
                    "{} does not report skipped content, so no message is labelled Clean; enable {}, and keep ScanMail, ScanArchive and ScanPDF enabled",
                    this,
                    missingOptions);
        }
        return List.copyOf(missingOptions);
    }

    private static <T> T awaitResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ClosedByInterruptException();
        }
    }

    /** Completes with the option of {@code probe} if clamd lacks it. */
    private Future<Optional<String>> startProbe(ClamdProbe probe) {
        FutureTask<Optional<String>> task = new FutureTask<>(() -> {
            String alert = findProbeAlert(probe.message());
            return alert != null && alert.startsWith(probe.alertPrefix())
                    ? Optional.empty()
                    : Optional.of(probe.option());
        });
        Thread.startVirtualThread(task);
        return task;
    }

    /** Returns the name of the virus or heuristic alert, or null if clamd answers OK. */
    private @Nullable String findAlert(Body body, Runnable connectListener) throws IOException {
        String response = daemon.sendScanRequest(body, output -> {
            connectListener.run();
            output.write("zINSTREAM\0".getBytes(UTF_8));
            output.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(Math.toIntExact(body.getSizeBytes()))
                    .array());
            try (InputStream content = body.openStream()) {
                content.transferTo(output);
            }
            output.write(new byte[Integer.BYTES]);
        });
        Matcher result = RESPONSE.matcher(response);
        if (!result.lookingAt()) {
            throw new IOException("clamd responded: " + response);
        }
        return result.group(1);
    }
}

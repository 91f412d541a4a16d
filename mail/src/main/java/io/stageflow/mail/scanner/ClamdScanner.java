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
 * command reports them, so each {@link ClamdProbe} tests one.
 */
public final class ClamdScanner implements ExternalScanner {
    private record ProbeResult(List<String> missingOptions, long timeNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ClamdScanner.class);
    private static final Pattern RESPONSE = Pattern.compile("stream: (?:OK|([ -~]{1,200}) FOUND)\0");
    private static final Duration PROBE_INTERVAL = Duration.ofMinutes(10);
    /** The MaxFileSize of Debian's package, which is lower than clamd's own default. */
    private static final long ASSUMED_MAX_FILE_SIZE_BYTES = 25 << 20;

    private final SocketAddress address;
    private volatile @Nullable ProbeResult lastProbe;

    public ClamdScanner(SocketAddress address) {
        this.address = address;
    }

    @Override
    public void scanMessage(Envelope envelope, Body body, Verdicts verdicts) throws IOException {
        String alert = findAlert(body);
        String status;
        if (alert != null) {
            verdicts.markUnsafe();
            boolean isSkipped = alert.startsWith(ClamdProbe.LIMIT_ALERT_PREFIX)
                    || alert.startsWith(ClamdProbe.ENCRYPTION_ALERT_PREFIX);
            status = (isSkipped ? "Unscanned (" : "Infected (") + alert + ")";
        } else {
            List<String> missingOptions = listMissingOptions();
            status = missingOptions.isEmpty()
                    ? "Clean"
                    : "Unverified (clamd lacks %s)".formatted(String.join(", ", missingOptions));
            if (missingOptions.contains(ClamdProbe.LIMIT_OPTION) && body.getSizeBytes() > ASSUMED_MAX_FILE_SIZE_BYTES) {
                verdicts.markUnsafe();
            }
        }
        verdicts.setField(Verdicts.Field.VIRUS_STATUS, status);
    }

    @Override
    public void pingDaemon() throws IOException {
        try {
            DaemonCall.expectPong(address, "zPING\0");
        } catch (IOException failure) {
            // The daemon may restart with other options.
            lastProbe = null;
            throw failure;
        }
    }

    @Override
    public String toString() {
        return "clamd at " + address;
    }

    private List<String> listMissingOptions() throws IOException {
        ProbeResult result = lastProbe;
        if (result == null || System.nanoTime() - result.timeNanos() > PROBE_INTERVAL.toNanos()) {
            Set<String> missingOptions = new LinkedHashSet<>();
            // The probes count toward the timeout of the message's scan, so they run concurrently.
            List<Future<Optional<String>>> probes =
                    ClamdProbe.createProbes().stream().map(this::startProbe).toList();
            try {
                for (Future<Optional<String>> probe : probes) {
                    probe.get().ifPresent(missingOptions::add);
                }
            } catch (ExecutionException failure) {
                throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new ClosedByInterruptException();
            }
            result = new ProbeResult(List.copyOf(missingOptions), System.nanoTime());
            lastProbe = result;
            if (!missingOptions.isEmpty()) {
                LOGGER.warn(
                        "{} does not report skipped content, so no message is labelled Clean; enable {}, and keep ScanMail, ScanArchive and ScanPDF enabled",
                        this,
                        missingOptions);
            }
        }
        return result.missingOptions();
    }

    /** Completes with the option of {@code probe} if clamd lacks it. */
    private Future<Optional<String>> startProbe(ClamdProbe probe) {
        FutureTask<Optional<String>> task = new FutureTask<>(() -> {
            String alert = findAlert(Body.wrap(probe.message().getBytes(UTF_8)));
            return alert != null && alert.startsWith(probe.alertPrefix())
                    ? Optional.empty()
                    : Optional.of(probe.option());
        });
        Thread.startVirtualThread(task);
        return task;
    }

    /** Returns the name of the virus or heuristic alert, or null if clamd answers OK. */
    private @Nullable String findAlert(Body body) throws IOException {
        String response = DaemonCall.sendRequest(address, DaemonCall.computeTimeoutMillis(body), output -> {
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

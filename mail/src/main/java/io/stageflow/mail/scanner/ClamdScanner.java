package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans for viruses with clamd's INSTREAM command.
 *
 * <p>Unless its option AlertExceedsMax is set, clamd also answers OK for content that it skipped because of a limit. No
 * command reports that option, so a probe that exceeds the nesting limit tests it.
 */
public final class ClamdScanner implements ExternalScanner {
    private record ProbeResult(boolean reportsLimits, long timeNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ClamdScanner.class);
    private static final Pattern RESPONSE = Pattern.compile("stream: (?:OK|([ -~]{1,200}) FOUND)\0");
    private static final String LIMIT_ALERT_PREFIX = "Heuristics.Limits.Exceeded";
    /** Above the highest MaxRecursion that clamd allows. */
    private static final int PROBE_NESTING_DEPTH = 110;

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
            status = (alert.startsWith(LIMIT_ALERT_PREFIX) ? "Unscanned (" : "Infected (") + alert + ")";
        } else if (reportsLimits()) {
            status = "Clean";
        } else {
            status = "Unverified (clamd lacks AlertExceedsMax)";
            if (body.getSizeBytes() > ASSUMED_MAX_FILE_SIZE_BYTES) {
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

    private boolean reportsLimits() throws IOException {
        ProbeResult probe = lastProbe;
        if (probe == null || System.nanoTime() - probe.timeNanos() > PROBE_INTERVAL.toNanos()) {
            String alert = findAlert(Body.wrap(createNestedArchive()));
            probe = new ProbeResult(alert != null && alert.startsWith(LIMIT_ALERT_PREFIX), System.nanoTime());
            lastProbe = probe;
            if (!probe.reportsLimits()) {
                LOGGER.warn(
                        "{} does not report skipped content, so no message is labelled Clean; set AlertExceedsMax yes",
                        this);
            }
        }
        return probe.reportsLimits();
    }

    private static byte[] createNestedArchive() throws IOException {
        byte[] content = "Stageflow tests AlertExceedsMax".getBytes(UTF_8);
        for (int depth = 0; depth < PROBE_NESTING_DEPTH; depth++) {
            ByteArrayOutputStream archive = new ByteArrayOutputStream();
            try (OutputStream output = new GZIPOutputStream(archive)) {
                output.write(content);
            }
            content = archive.toByteArray();
        }
        return content;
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

package io.stageflow.mail.scanner;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import java.io.IOException;
import java.time.Duration;

/** A client of one scanning daemon. Calls block. Thread-safe. */
public interface ExternalScanner {
    /** Whether this daemon scans {@code envelope} in its present state. */
    boolean needsScan(Envelope envelope);

    /** Adds the daemon's findings to {@code verdicts}. */
    void scanMessage(Envelope envelope, Body body, Verdicts verdicts) throws IOException;

    /** Returns how long a request waits for a daemon that answers pings. */
    Duration getScanTimeout();

    /** Throws unless the daemon answers. */
    void pingDaemon() throws IOException;
}

package io.stageflow.mail.scanner;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.Verdicts;
import java.io.IOException;

/** A client of one scanning daemon. Calls block. Thread-safe. */
public interface ExternalScanner {
    /** Adds the daemon's findings to {@code verdicts}. */
    void scanMessage(Envelope envelope, Body body, Verdicts verdicts) throws IOException;

    /** Throws unless the daemon answers. */
    void pingDaemon() throws IOException;
}

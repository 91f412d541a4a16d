package io.stageflow.mail.scanner;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;

/** A client of one scanning daemon. Calls block. Thread-safe. */
public interface ExternalScanner {
    /** {@code headerLine} is printable ASCII without a line end. */
    record Verdict(boolean isJunk, String headerLine) {}

    Verdict scanMessage(Envelope envelope, Body body) throws IOException;

    /** Throws unless the daemon answers. */
    void pingDaemon() throws IOException;
}

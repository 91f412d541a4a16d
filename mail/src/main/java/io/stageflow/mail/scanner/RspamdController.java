package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;

/** Trains the classifier through Rspamd's controller worker. {@code password} is empty if the worker needs none. */
public record RspamdController(Daemon daemon, String password) {
    /**
     * Returns false if Rspamd declines the message, for example because it knows it or finds too few words. Throws
     * {@link ConnectException} if Rspamd is unreachable or refuses the password.
     */
    public boolean learnMessage(Body body, boolean isSpam) throws IOException {
        String head = "POST /learn%s HTTP/1.0\r\nContent-Length: %s\r\n%s\r\n"
                .formatted(
                        isSpam ? "spam" : "ham",
                        body.getSizeBytes(),
                        password.isEmpty() ? "" : "Password: " + password + "\r\n");
        String statusLine = daemon.sendScanRequest(body, output -> {
                    output.write(head.getBytes(UTF_8));
                    try (InputStream content = body.openStream()) {
                        content.transferTo(output);
                    }
                })
                .lines()
                .findFirst()
                .orElse("");
        if (statusLine.matches("HTTP/\\S+ 40[13]\\b.*")) {
            throw new ConnectException("Rspamd refuses score.rspamd_password: " + statusLine);
        }
        if (!statusLine.matches("HTTP/\\S+ [24]\\d\\d\\b.*")) {
            throw new IOException("Rspamd responded: " + statusLine);
        }
        return statusLine.matches("HTTP/\\S+ 200\\b.*");
    }

    @Override
    public String toString() {
        return "Rspamd's controller at " + daemon;
    }
}

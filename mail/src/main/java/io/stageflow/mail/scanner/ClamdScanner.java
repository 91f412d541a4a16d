package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Scans for viruses with clamd's INSTREAM command. */
public record ClamdScanner(SocketAddress address) implements ExternalScanner {
    private static final Pattern RESPONSE = Pattern.compile("stream: (?:OK|([ -~]{1,200}) FOUND)\0");

    @Override
    public Verdict scanMessage(Envelope envelope, Body body) throws IOException {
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
        String virusName = result.group(1);
        return new Verdict(
                virusName != null, "X-Virus-Status: " + (virusName == null ? "Clean" : "Infected (" + virusName + ")"));
    }

    @Override
    public void pingDaemon() throws IOException {
        DaemonCall.expectPong(address, "zPING\0");
    }
}

package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs IMAP commands that must all succeed. */
final class ImapScript {
    private ImapScript() {}

    /** Returns the response lines that do not depend on the server or the session. */
    static List<String> runCommands(InputStream input, OutputStream output, List<String> commands) throws IOException {
        var reader = new BufferedReader(new InputStreamReader(input, UTF_8));
        List<String> lines = new ArrayList<>();
        for (String command : commands) {
            output.write(("tag " + command + "\r\n").getBytes(UTF_8));
            output.flush();
            do {
                lines.add(Objects.requireNonNull(reader.readLine(), lines::toString));
            } while (!lines.getLast().startsWith("tag "));
            assertThat(lines.removeLast()).as(command).startsWith("tag OK");
        }
        return lines.stream()
                .filter(line -> !line.matches("\\* (OK|PREAUTH|FLAGS|CAPABILITY|\\d+ RECENT).*"))
                .map(line -> line.replaceAll("\"|\\\\Recent | ?\\\\Recent(?=\\))", ""))
                .toList();
    }
}

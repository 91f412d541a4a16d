package io.stageflow.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A real Rspamd, whose files are in the directory of its configuration. */
record RspamdProcess(Process process) implements AutoCloseable {
    static RspamdProcess start(Path configuration) throws IOException {
        return new RspamdProcess(new ProcessBuilder(
                        "rspamd",
                        "--no-fork",
                        "--insecure",
                        "-c",
                        configuration.toString(),
                        "--var=DBDIR=" + configuration.getParent())
                .redirectErrorStream(true)
                .redirectOutput(configuration.resolveSibling("rspamd.log").toFile())
                .start());
    }

    @Override
    public void close() {
        List<ProcessHandle> workers = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        workers.forEach(ProcessHandle::destroyForcibly);
    }
}

package io.stageflow.server.config;

import io.stageflow.cluster.io.ChecksummedFile;
import io.stageflow.cluster.io.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A small file of an application that has a checksum and is replaced atomically. Every method blocks. */
public final class StateFile {
    private final ChecksummedFile file;

    public StateFile(Path path) {
        file = new ChecksummedFile(new FileDisk(path.resolveSibling("")), "", String.valueOf(path.getFileName()));
    }

    public String getName() {
        return file.name();
    }

    /** Returns the payload, or null if the file is missing or damaged. */
    public @Nullable ByteBuffer readPayload() throws IOException {
        return file.readPayload();
    }

    /** Returns the unverified content, for the migration of an earlier format. */
    public ByteBuffer readRawBytes() throws IOException {
        return file.readRawBytes();
    }

    /** Returns when the new file is durable. */
    public void writePayload(byte[] payload) throws IOException {
        file.writePayload(payload);
    }
}

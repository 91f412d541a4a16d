package io.stageflow.mail.search;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.util.IOUtils;

/** A verified copy that awaits a commit. A query that holds a reference to {@code reader} outlasts its files. */
record ReceivedIndex(DirectoryReader reader, Path path) implements Closeable {
    @Override
    public void close() throws IOException {
        IOUtils.close(reader, () -> IOUtils.rm(path));
    }
}

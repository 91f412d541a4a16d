package io.stageflow.mail.search;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/**
 * Syncs each file while it is written. One sync of a whole merge would delay the syncs that acknowledgments wait for.
 */
final class IndexDirectory extends MMapDirectory {
    private static final long MAX_UNSYNCED_BYTES = 2 << 20;
    private static final int BUFFER_BYTES = 64 * 1024;

    IndexDirectory(Path path) throws IOException {
        // The node holds the lock of its data directory.
        super(path, NoLockFactory.INSTANCE);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        FileChannel channel =
                FileChannel.open(directory.resolve(name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        OutputStream output = new FilterOutputStream(Channels.newOutputStream(channel)) {
            private long unsyncedBytes;

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
                unsyncedBytes += length;
                if (unsyncedBytes > MAX_UNSYNCED_BYTES) {
                    channel.force(false);
                    unsyncedBytes = 0;
                }
            }
        };
        return new OutputStreamIndexOutput(name, name, output, BUFFER_BYTES);
    }
}

package io.stageflow.cluster.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Where a node archives, and the age of a finished record at which it does.
 *
 * @param evictsRecords whether the nodes then delete their copies
 */
public record ArchiveSettings(BlobStore store, Duration minAge, boolean evictsRecords) {
    public static final Duration DEFAULT_MIN_AGE = Duration.ofDays(7);

    /** Those of a node without {@code archive.url} in a cluster that has an archive. */
    public static final ArchiveSettings WITHOUT_STORE =
            new ArchiveSettings(new MissingStore(), DEFAULT_MIN_AGE, /* evictsRecords= */ false);

    boolean hasStore() {
        return !(store instanceof MissingStore);
    }

    private static final class MissingStore implements BlobStore {

        @Override
        public void putBlob(String name, ByteBuffer content) throws IOException {
            throw createFailure();
        }

        @Override
        public Optional<byte[]> getBlob(String name) throws IOException {
            throw createFailure();
        }

        @Override
        public Optional<byte[]> getRange(String name, int offset, int sizeBytes) throws IOException {
            throw createFailure();
        }

        @Override
        public List<String> listBlobs(String directory) throws IOException {
            throw createFailure();
        }

        @Override
        public void deleteBlob(String name) throws IOException {
            throw createFailure();
        }

        private static ArchiveException createFailure() {
            return new ArchiveException(
                    ArchiveException.Reason.WRONG_STORE,
                    "the cluster has an archive, but this node lacks archive.url",
                    null);
        }
    }
}

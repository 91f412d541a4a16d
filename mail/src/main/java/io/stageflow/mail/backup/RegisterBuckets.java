package io.stageflow.mail.backup;

import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.proto.RegisterImage;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOUtils;

/** Partitions registers into temporary files by a hash of their address, so that one bucket fits in memory. */
final class RegisterBuckets implements Closeable {
    private final int bucketCount;
    private final Map<Integer, FileChannel> filesByIndex = new HashMap<>();

    RegisterBuckets(int bucketCount) {
        this.bucketCount = bucketCount;
    }

    /** All forms of one {@code address} share a bucket. */
    void addRegister(String address, RegisterImage image) throws IOException {
        int index = Math.floorMod(
                HashCommon.murmurHash3(UserDirectory.normalizeUserName(address).hashCode()), bucketCount);
        try {
            FileChannel file = filesByIndex.get(index);
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile("stageflow-restore", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                filesByIndex.put(index, file);
            }
            image.writeDelimitedTo(Channels.newOutputStream(file));
        } catch (IOException failure) {
            throw new IOException(
                    "cannot write to java.io.tmpdir=%s: %s".formatted(System.getProperty("java.io.tmpdir"), failure),
                    failure);
        }
    }

    /** Returns the registers in the order of their addition. */
    List<RegisterImage> readBucket(int index) throws IOException {
        List<RegisterImage> images = new ArrayList<>();
        FileChannel file = filesByIndex.get(index);
        if (file != null) {
            InputStream input = new BufferedInputStream(Channels.newInputStream(file.position(0)));
            for (RegisterImage image = RegisterImage.parseDelimitedFrom(input);
                    image != null;
                    image = RegisterImage.parseDelimitedFrom(input)) {
                images.add(image);
            }
        }
        return images;
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(filesByIndex.values());
    }
}

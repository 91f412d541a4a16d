package io.stageflow.mail.backup;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessageImage;
import io.stageflow.mail.proto.PackExtent;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The manifest and the packs of one mailbox in one snapshot. */
record MailboxFiles(Path directory) {
    /** The number of path elements between a snapshot and {@code directory}. */
    static final int DEPTH = 3;

    private static final int DIGEST_SIZE_BYTES = 32;

    static MailboxFiles locateMailbox(Path snapshot, String mailbox) {
        String name = DigestUtils.sha256Hex(mailbox);
        return new MailboxFiles(snapshot.resolve("mailboxes", name.substring(0, 3), name));
    }

    static Stream<MessageImage> streamMessages(MailboxImage image) {
        return image.getFoldersList().stream().flatMap(folder -> folder.getMessagesList().stream());
    }

    static Set<ByteString> listPacks(MailboxImage image) {
        return computePackSizes(streamMessages(image).map(MessageImage::getExtent))
                .keySet();
    }

    /** Returns the bytes that {@code extents} cover in each pack. */
    static Map<ByteString, Long> computePackSizes(Stream<PackExtent> extents) {
        return extents.distinct()
                .collect(Collectors.groupingBy(
                        PackExtent::getPackSha256, Collectors.summingLong(PackExtent::getLength)));
    }

    Path getManifestFile() {
        return directory.resolve("manifest");
    }

    Path getPackFile(ByteString digest) {
        return directory.resolve(HexFormat.of().formatHex(digest.toByteArray()));
    }

    MailboxImage readManifest() throws IOException {
        try (InputStream input = Files.newInputStream(getManifestFile())) {
            byte[] digest = input.readNBytes(DIGEST_SIZE_BYTES);
            byte[] content = input.readAllBytes();
            if (!Arrays.equals(digest, DigestUtils.sha256(content))) {
                throw new IOException("file=" + getManifestFile() + " is damaged");
            }
            return MailboxImage.parseFrom(content);
        }
    }

    void writeManifest(MailboxImage image) throws IOException {
        byte[] content = image.toByteArray();
        try (OutputStream output = Files.newOutputStream(getManifestFile(), StandardOpenOption.CREATE_NEW)) {
            output.write(DigestUtils.sha256(content));
            output.write(content);
        }
        readManifest();
    }

    /** Without {@code readsContent}, only the sizes are checked. */
    Set<ByteString> findIntactPacks(MailboxImage image, boolean readsContent) {
        Map<ByteString, Long> sizes = computePackSizes(streamMessages(image).map(MessageImage::getExtent));
        sizes.entrySet()
                .removeIf(pack -> getPackFile(pack.getKey()).toFile().length() != pack.getValue()
                        || (readsContent && !isPackIntact(pack.getKey())));
        return sizes.keySet();
    }

    boolean isPackIntact(ByteString digest) {
        try {
            return getPackFile(digest).endsWith(Snapshot.computeDigest(getPackFile(digest)));
        } catch (IOException _) {
            return false;
        }
    }

    byte[] readFrame(PackExtent extent) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(getPackFile(extent.getPackSha256()).toFile(), "r")) {
            byte[] frame = new byte[extent.getLength()];
            file.seek(extent.getOffset());
            file.readFully(frame);
            return frame;
        }
    }
}

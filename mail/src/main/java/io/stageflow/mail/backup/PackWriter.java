package io.stageflow.mail.backup;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.ContentId;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.PackExtent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** Collects the compressed messages of one mailbox in packs. */
final class PackWriter {
    /** One expunge makes the next backup rewrite a whole pack. */
    private static final int PACK_SIZE_BYTES = 8 << 20;

    /** A smaller pack is merged with the new messages, so that daily backups do not leave one file per day. */
    private static final int MIN_KEPT_PACK_SIZE_BYTES = 1 << 20;

    private final MailboxFiles target;
    private final Map<ContentId, PackExtent> extents = new HashMap<>();
    private final List<ContentId> unwrittenIds = new ArrayList<>();
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    PackWriter(MailboxFiles target) {
        this.target = target;
    }

    /** The result names its pack only after {@link #flushPack}. */
    @Nullable
    PackExtent findExtent(ContentId id) {
        return extents.get(id);
    }

    /** Takes the contents in {@code neededIds} that the {@code intactPacks} of an earlier snapshot have. */
    void reuseContents(
            MailboxFiles source, MailboxImage previous, Set<ByteString> intactPacks, Set<ContentId> neededIds)
            throws IOException {
        Map<ContentId, PackExtent> available = new LinkedHashMap<>();
        MailboxFiles.streamMessages(previous)
                .filter(message -> neededIds.contains(message.getContent())
                        && intactPacks.contains(message.getExtent().getPackSha256()))
                .forEach(message -> available.put(message.getContent(), message.getExtent()));
        Set<ByteString> linkedPacks = new HashSet<>();
        for (Map.Entry<ByteString, Long> pack :
                MailboxFiles.computePackSizes(available.values().stream()).entrySet()) {
            if (pack.getValue() == Files.size(source.getPackFile(pack.getKey()))
                    && (pack.getValue() >= MIN_KEPT_PACK_SIZE_BYTES || available.size() == neededIds.size())) {
                Files.createLink(target.getPackFile(pack.getKey()), source.getPackFile(pack.getKey()));
                linkedPacks.add(pack.getKey());
            }
        }
        // A copied frame gets a new checksum, so its pack is read even if only its size has been checked.
        Map<ByteString, Boolean> checkedPacks = new HashMap<>();
        for (Map.Entry<ContentId, PackExtent> entry : available.entrySet()) {
            if (linkedPacks.contains(entry.getValue().getPackSha256())) {
                extents.put(entry.getKey(), entry.getValue());
            } else if (checkedPacks.computeIfAbsent(entry.getValue().getPackSha256(), source::isPackIntact)) {
                addFrame(entry.getKey(), source.readFrame(entry.getValue()));
            }
        }
    }

    void addFrame(ContentId id, byte[] frame) throws IOException {
        extents.put(
                id,
                PackExtent.newBuilder()
                        .setOffset(buffer.size())
                        .setLength(frame.length)
                        .build());
        unwrittenIds.add(id);
        buffer.write(frame);
        if (buffer.size() >= PACK_SIZE_BYTES) {
            flushPack();
        }
    }

    /** Writes the buffered frames, and reads them back. */
    void flushPack() throws IOException {
        if (unwrittenIds.isEmpty()) {
            return;
        }
        byte[] content = buffer.toByteArray();
        ByteString digest = ByteString.copyFrom(DigestUtils.sha256(content));
        // An existing file has the same content, and may belong to earlier snapshots too.
        if (!Files.exists(target.getPackFile(digest))) {
            Files.write(target.getPackFile(digest), content);
        }
        if (!target.isPackIntact(digest)) {
            throw new IOException("file=" + target.getPackFile(digest) + " does not hold what was written");
        }
        unwrittenIds.forEach(id -> extents.computeIfPresent(
                id, (_, extent) -> extent.toBuilder().setPackSha256(digest).build()));
        unwrittenIds.clear();
        buffer.reset();
    }
}

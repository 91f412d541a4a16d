package io.stageflow.mail.backup;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.BodyRanges;
import io.stageflow.mail.proto.ContentId;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessageImage;
import io.stageflow.mail.proto.PackExtent;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Copies one mailbox into a snapshot. */
record MailboxBackup(StoredMailClient client, TransferJobs jobs, MailboxFiles target, boolean verifiesOldPacks) {
    private static final int MAX_PASS_COUNT = 20;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_REQUEST_RANGE_COUNT = 256;

    /**
     * {@code summary} is a recent summary of the mailbox. The first readable one of {@code sources} supplies what has
     * not changed.
     */
    void copyMailbox(MailboxImage summary, List<MailboxFiles> sources) throws IOException {
        MailboxFiles source = target;
        MailboxImage previous = MailboxImage.getDefaultInstance();
        for (MailboxFiles candidate : sources) {
            try {
                previous = candidate.readManifest();
                source = candidate;
                break;
            } catch (IOException _) {
                // That snapshot lacks the mailbox, or is damaged.
            }
        }
        MailboxImage listing = listMessages(summary, previous);
        Set<ContentId> neededIds = MailboxFiles.streamMessages(listing)
                .map(MessageImage::getContent)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Files.createDirectories(target.directory());
        PackWriter packs = new PackWriter(target);
        packs.reuseContents(source, previous, source.findIntactPacks(previous, verifiesOldPacks), neededIds);
        Set<ContentId> reclaimedIds = fetchContents(
                summary.getMailbox(),
                neededIds.stream().filter(id -> packs.findExtent(id) == null).toList(),
                packs);
        packs.flushPack();
        if (!reclaimedIds.isEmpty()) {
            // Only an expunge since the listing explains a reclaimed body.
            MailboxFiles.streamMessages(listMessages(client.summarizeMailbox(summary.getMailbox()), listing))
                    .filter(message -> reclaimedIds.contains(message.getContent()))
                    .forEach(_ -> reportLostMessage(summary.getMailbox()));
        }
        MailboxImage image = addExtents(listing, packs);
        if (image.equals(previous)) {
            Files.createLink(target.getManifestFile(), source.getManifestFile());
        } else {
            target.writeManifest(image);
        }
        MailboxFiles.streamMessages(image).forEach(jobs::countMessage);
    }

    /**
     * A pass can miss or repeat a message that moves between folders, so passes repeat until none has left a folder
     * during one.
     */
    private MailboxImage listMessages(MailboxImage firstSummary, MailboxImage previous) {
        if (addMessages(firstSummary, previous, _ -> FolderImage.getDefaultInstance())
                .equals(previous)) {
            return previous;
        }
        MailboxImage listing = previous;
        MailboxImage summary = firstSummary;
        for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
            // A summary is not atomic either, so the pass includes it.
            List<List<Long>> removalsBefore = describeRemovals(summary);
            listing = addMessages(
                    client.summarizeMailbox(summary.getMailbox()),
                    listing,
                    state -> client.listFolder(firstSummary.getMailbox(), state));
            summary = client.summarizeMailbox(summary.getMailbox());
            if (describeRemovals(summary).equals(removalsBefore)) {
                return listing;
            }
        }
        jobs.reportError(
                "mailbox=%s: clients moved or expunged messages during each of %d passes, so some may be missing"
                        .formatted(summary.getMailbox(), MAX_PASS_COUNT));
        return listing;
    }

    /**
     * Completes {@code summary} with the unchanged folders of {@code known}, and with {@code folderLister} otherwise.
     */
    private static MailboxImage addMessages(
            MailboxImage summary, MailboxImage known, Function<FolderSummary, FolderImage> folderLister) {
        Map<FolderSummary, FolderImage> folders = known.getFoldersList().stream()
                .filter(folder ->
                        folder.getMessagesCount() == folder.getSummary().getMessageCount())
                .collect(Collectors.toMap(FolderImage::getSummary, folder -> folder));
        return summary.toBuilder()
                .clearFolders()
                .addAllFolders(summary.getFoldersList().stream()
                        .map(folder -> folders.computeIfAbsent(folder.getSummary(), folderLister))
                        .toList())
                .build();
    }

    /** Returns what identifies each folder, and the number of UIDs that have left it. */
    private static List<List<Long>> describeRemovals(MailboxImage image) {
        return image.getFoldersList().stream()
                .map(FolderImage::getSummary)
                .map(folder -> List.of(
                        (long) folder.getFolderId(),
                        folder.getUidValidity(),
                        folder.getLastUid() - folder.getMessageCount()))
                .toList();
    }

    /** Returns those of {@code ids} whose bodies are reclaimed. */
    private Set<ContentId> fetchContents(String mailbox, List<ContentId> ids, PackWriter packs) throws IOException {
        Set<ContentId> reclaimedIds = new HashSet<>();
        ArrayDeque<BodyRanges.Range> unreadRanges =
                ids.stream().flatMap(id -> splitBody(id).stream()).collect(Collectors.toCollection(ArrayDeque::new));
        ArrayDeque<BodyRanges.Range> results = new ArrayDeque<>();
        for (ContentId id : ids) {
            ByteString content = id.getHeaderPrefix();
            boolean isExpunged = false;
            boolean isUnreadable = false;
            for (int remainingCount = splitBody(id).size(); remainingCount > 0; remainingCount--) {
                if (results.isEmpty()) {
                    results.addAll(readNextRanges(unreadRanges));
                }
                isExpunged |= results.element().getIsExpunged();
                isUnreadable |= results.element().getIsUnreadable();
                content = content.concat(results.remove().getContent());
            }
            if (content.size() == id.getSizeBytes()) {
                packs.addFrame(id, Zstd.compress(content.toByteArray()));
                jobs.countTransfers(1);
            } else if (isExpunged) {
                reclaimedIds.add(id);
            } else if (isUnreadable) {
                jobs.reportError("mailbox=" + mailbox + ": a disk cannot read a message; the next backup tries again");
            } else {
                reportLostMessage(mailbox);
            }
        }
        return reclaimedIds;
    }

    private void reportLostMessage(String mailbox) {
        jobs.reportError("mailbox=" + mailbox + ": a message has no copy left; see `cluster list-lost`");
    }

    private static List<BodyRanges.Range> splitBody(ContentId id) {
        long sizeBytes = id.getSizeBytes() - id.getHeaderPrefix().size();
        return LongStream.iterate(0, offset -> offset < sizeBytes, offset -> offset + MAX_REQUEST_BYTES)
                .mapToObj(offset -> BodyRanges.Range.newBuilder()
                        .setBodyReference(id.getBodyReference())
                        .setOffset(offset)
                        .setLength((int) Math.min(MAX_REQUEST_BYTES, sizeBytes - offset))
                        .build())
                .toList();
    }

    private List<BodyRanges.Range> readNextRanges(ArrayDeque<BodyRanges.Range> unreadRanges) {
        BodyRanges.Builder request = BodyRanges.newBuilder();
        int sizeBytes = 0;
        while (!unreadRanges.isEmpty()
                && sizeBytes < MAX_REQUEST_BYTES
                && request.getRangesCount() < MAX_REQUEST_RANGE_COUNT) {
            sizeBytes += unreadRanges.element().getLength();
            request.addRanges(unreadRanges.remove());
        }
        return Codec.decodeTrusted(BodyRanges::parseFrom, client.sendMessage("/mailboxes/bodies", request.build()))
                .getRangesList();
    }

    /** Omits the messages whose content could not be read. */
    private static MailboxImage addExtents(MailboxImage listing, PackWriter packs) {
        MailboxImage.Builder image = listing.toBuilder().clearFolders();
        for (FolderImage folder : listing.getFoldersList()) {
            FolderImage.Builder copy = image.addFoldersBuilder().setSummary(folder.getSummary());
            for (MessageImage message : folder.getMessagesList()) {
                PackExtent extent = packs.findExtent(message.getContent());
                if (extent != null) {
                    copy.addMessages(message.toBuilder().setExtent(extent));
                }
            }
        }
        return image.build();
    }
}

package io.stageflow.mail.backup;

import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.RegisterImages;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One complete backup of a cluster, or of one shard of its keys. */
public record Snapshot(Path directory, Header header) {
    /** The content of {@code snapshot.json}. {@code epochSeconds} is the start of the backup. */
    public record Header(
            int formatVersion,
            String id,
            long epochSeconds,
            KeyShard shard,
            long mailboxCount,
            String registrySha256) {}

    static final int FORMAT_VERSION = 2;
    static final JsonMapper HEADER_MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();
    static final String HEADER_NAME = "snapshot.json";
    static final String REGISTRY_NAME = "registry";
    private static final String CHECKSUM_FIELD = "header_sha256";
    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Opens the snapshot {@code path}, or the newest one in it. */
    static Snapshot openSnapshot(Path path) throws IOException {
        Path directory = Files.exists(path.resolve(HEADER_NAME))
                ? path
                : findNewest(path)
                        .orElseThrow(() -> new TransferException("directory=" + path + " holds no complete backup"));
        Path file = directory.resolve(HEADER_NAME);
        try {
            ObjectNode fields = HEADER_MAPPER.readValue(Files.readAllBytes(file), ObjectNode.class);
            // Earlier releases wrote no checksum.
            JsonNode checksum = fields.remove(CHECKSUM_FIELD);
            if (checksum != null && !computeChecksum(fields).equals(checksum.asString())) {
                throw new IOException("file=" + file + " is damaged");
            }
            Header header = HEADER_MAPPER.treeToValue(fields, Header.class);
            if (header.formatVersion() != FORMAT_VERSION) {
                throw new TransferException(
                        "file=%s has the unsupported format_version=%d".formatted(file, header.formatVersion()));
            }
            return new Snapshot(directory.toRealPath(), header);
        } catch (JacksonException failure) {
            throw new IOException("file=" + file + " is damaged", failure);
        }
    }

    static byte[] encodeHeader(Header header) {
        ObjectNode fields = HEADER_MAPPER.valueToTree(header);
        return HEADER_MAPPER.writeValueAsBytes(fields.put(CHECKSUM_FIELD, computeChecksum(fields)));
    }

    private static String computeChecksum(ObjectNode fields) {
        return DigestUtils.sha256Hex(HEADER_MAPPER.writeValueAsBytes(fields));
    }

    static Optional<Path> findNewest(Path root) throws IOException {
        try (Stream<Path> children = Files.list(root)) {
            return children.filter(child -> String.valueOf(child.getFileName()).matches("[0-9]{8}T[0-9]{6}Z"))
                    .max(Comparator.naturalOrder());
        }
    }

    static String formatName(long epochSeconds) {
        return NAME_FORMAT.format(Instant.ofEpochSecond(epochSeconds));
    }

    static long parseName(Path directory) {
        return NAME_FORMAT
                .parse(String.valueOf(directory.getFileName()), Instant::from)
                .getEpochSecond();
    }

    /** Reads every file. */
    void verifyFiles(TransferJobs jobs) throws IOException, InterruptedException {
        getVerifiedRegistryFile();
        visitMailboxes(jobs, files -> {
            MailboxImage image = files.readManifest();
            if (!files.findIntactPacks(image, /* readsContent= */ true).equals(MailboxFiles.listPacks(image))) {
                throw new IOException("mailbox=" + image.getMailbox() + " has a missing or damaged pack");
            }
            MailboxFiles.streamMessages(image).forEach(jobs::countMessage);
        });
    }

    Path getVerifiedRegistryFile() throws IOException {
        Path file = directory.resolve(REGISTRY_NAME);
        if (!computeDigest(file).equals(header.registrySha256())) {
            throw new IOException("file=" + file + " is damaged");
        }
        return file;
    }

    static String computeDigest(Path file) throws IOException {
        return new DigestUtils(DigestUtils.getSha256Digest()).digestAsHex(file);
    }

    interface RegisterVisitor {
        void visitPage(RegisterImages page) throws IOException;
    }

    static void visitRegisters(Path registryFile, RegisterVisitor visitor) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(registryFile))) {
            for (RegisterImages page = RegisterImages.parseDelimitedFrom(input);
                    page != null;
                    page = RegisterImages.parseDelimitedFrom(input)) {
                visitor.visitPage(page);
            }
        }
    }

    @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
    Stream<MailboxFiles> streamMailboxes() throws IOException {
        return Files.find(
                        directory,
                        MailboxFiles.DEPTH,
                        (path, attributes) -> attributes.isDirectory()
                                && directory.relativize(path).getNameCount() == MailboxFiles.DEPTH)
                .map(MailboxFiles::new);
    }

    interface MailboxVisitor {
        void visitMailbox(MailboxFiles files) throws IOException;
    }

    /** Runs one job per mailbox, and reports missing mailboxes as an error. */
    void visitMailboxes(TransferJobs jobs, MailboxVisitor visitor) throws IOException, InterruptedException {
        long mailboxCount = 0;
        try (Stream<MailboxFiles> mailboxes = streamMailboxes()) {
            for (Iterator<MailboxFiles> iterator = mailboxes.iterator(); iterator.hasNext(); mailboxCount++) {
                MailboxFiles files = iterator.next();
                jobs.startJob(files.directory().toString(), () -> visitor.visitMailbox(files));
            }
        }
        jobs.awaitJobs();
        if (mailboxCount != header.mailboxCount()) {
            jobs.reportError("the snapshot has %d of its %d mailboxes".formatted(mailboxCount, header.mailboxCount()));
        }
    }
}

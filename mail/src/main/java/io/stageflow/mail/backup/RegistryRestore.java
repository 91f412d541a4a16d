package io.stageflow.mail.backup;

import com.google.protobuf.ByteString;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.proto.DetachedMailboxes;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegisterImages;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Restores the account registry from all shards of a backup, before any mailbox. */
record RegistryRestore(StoredMailClient client, TransferJobs jobs, SnapshotSet backup) {
    private static final int MAX_PAGE_LENGTH = 64;

    /** The size of the registry files per bucket. */
    private static final int BUCKET_SIZE_BYTES = 1 << 20;

    /** Limits the open files. */
    private static final int MAX_BUCKET_COUNT = 200;

    /** {@code files} are the registry files of the snapshots, oldest first. */
    void restoreRegistry(List<Path> files, Set<String> confirmedAddresses) throws IOException {
        long sizeBytes =
                files.stream().mapToLong(file -> file.toFile().length()).sum();
        restoreRegistry(files, confirmedAddresses, Math.clamp(sizeBytes / BUCKET_SIZE_BYTES + 1, 1, MAX_BUCKET_COUNT));
    }

    /** Holds the registers of one bucket in memory at a time. */
    void restoreRegistry(List<Path> files, Set<String> confirmedAddresses, int bucketCount) throws IOException {
        try (RegisterBuckets registers = new RegisterBuckets(bucketCount);
                RegisterBuckets defaults = new RegisterBuckets(bucketCount);
                RegisterBuckets renames = new RegisterBuckets(bucketCount);
                RegisterBuckets detachedMailboxes = new RegisterBuckets(bucketCount)) {
            boolean hasFingerprints = addRegisters(files, registers);
            addDefaultRegisters(defaults, hasFingerprints);
            unbindEntries();
            for (int index = 0; index < bucketCount; index++) {
                for (List<RegisterImage> page :
                        selectNewestRegisters(registers.readBucket(index), defaults.readBucket(index)).stream()
                                .gather(Gatherers.windowFixed(MAX_PAGE_LENGTH))
                                .toList()) {
                    addResults(
                            restoreRegisters(RegisterImages.newBuilder().addAllRegisters(page), confirmedAddresses),
                            renames,
                            detachedMailboxes);
                }
            }
            for (int index = 0; index < bucketCount; index++) {
                Set<String> newAddresses = Set.copyOf(restoreRenames(
                        selectNewestRegisters(registers.readBucket(index), defaults.readBucket(index)),
                        renames.readBucket(index)));
                detachedMailboxes.readBucket(index).stream()
                        .filter(image -> !newAddresses.contains(image.getName()))
                        .forEach(image -> jobs.reportWarning(
                                "%s has an empty mailbox, because its password hash does not identify the user of the backup. If it is the same person, run: directory attach %<s %s"
                                        .formatted(
                                                image.getName(),
                                                image.getValue().toStringUtf8())));
            }
        }
        client.channel().sendName("/restore/registry-end", backup.computeId(), Boolean.class);
    }

    private void unbindEntries() {
        client.streamPages(KeyCursor.newBuilder().setOmitsMailboxes(true))
                .filter(page -> page.getRegistersCount() > 0)
                .forEach(page -> client.sendMessage(
                        "/restore/unbind",
                        RegisterImages.newBuilder()
                                .addAllRegisters(page.getRegistersList())
                                .build()));
    }

    /** A detached mailbox is stored as the value of its address. */
    private static void addResults(
            DetachedMailboxes results, RegisterBuckets renames, RegisterBuckets detachedMailboxes) throws IOException {
        for (RegisterImage rename : results.getRenamesList()) {
            renames.addRegister(rename.getNewAddress(), rename);
        }
        for (Map.Entry<String, String> entry :
                results.getMailboxesByAddressMap().entrySet()) {
            detachedMailboxes.addRegister(
                    entry.getKey(),
                    RegisterImage.newBuilder()
                            .setName(entry.getKey())
                            .setValue(ByteString.copyFromUtf8(entry.getValue()))
                            .build());
        }
    }

    /** Returns whether a register has a user's fingerprint. */
    private static boolean addRegisters(List<Path> files, RegisterBuckets registers) throws IOException {
        AtomicBoolean hasFingerprints = new AtomicBoolean();
        for (Path file : files) {
            Snapshot.visitRegisters(file, page -> {
                for (RegisterImage image : page.getRegistersList()) {
                    registers.addRegister(image.getName(), image);
                    hasFingerprints.compareAndSet(false, image.hasUserFingerprint());
                }
            });
        }
        return hasFingerprints.get();
    }

    /** A register is saved under its own key and with its mailboxes, at different times. */
    private static Collection<RegisterImage> selectNewestRegisters(
            List<RegisterImage> images, List<RegisterImage> defaults) {
        Map<String, RegisterImage> imagesByName = new LinkedHashMap<>();
        images.forEach(image -> imagesByName.merge(image.getName(), image, RegistryTransfer::selectNewerImage));
        defaults.forEach(image -> imagesByName.putIfAbsent(image.getName(), image));
        return imagesByName.values();
    }

    /** The backups of earlier releases lack a register that was created during the backup. Its user is unknown. */
    private void addDefaultRegisters(RegisterBuckets defaults, boolean hasFingerprints) throws IOException {
        RegisterImage.Builder unknownUser = RegisterImage.newBuilder();
        if (hasFingerprints) {
            unknownUser.setUserFingerprint(0);
        }
        for (Snapshot snapshot : backup.snapshots()) {
            try (Stream<MailboxFiles> mailboxes = snapshot.streamMailboxes()) {
                Iterator<String> addresses = mailboxes
                        .flatMap(files -> readMailboxKey(files).stream())
                        .filter(mailbox ->
                                AccountRegistry.getFirstAddress(mailbox).equals(mailbox))
                        .iterator();
                while (addresses.hasNext()) {
                    String address = addresses.next();
                    defaults.addRegister(address, unknownUser.setName(address).build());
                }
            }
        }
    }

    private static Optional<String> readMailboxKey(MailboxFiles files) {
        try {
            return Optional.of(files.readManifest().getMailbox());
        } catch (IOException _) {
            // The restore of that mailbox reports the damage.
            return Optional.empty();
        }
    }

    /** Returns the detached mailboxes, and the registers whose users may have been renamed since the backup. */
    private DetachedMailboxes restoreRegisters(RegisterImages.Builder page, Set<String> confirmedAddresses)
            throws IOException {
        page.getRegistersBuilderList().stream()
                .filter(register -> register.hasUserFingerprint()
                        && confirmedAddresses.contains(UserDirectory.normalizeUserName(register.getName())))
                .forEach(RegisterImage.Builder::clearUserFingerprint);
        return DetachedMailboxes.parseFrom(client.sendMessage("/restore/registers", page.build()));
    }

    /**
     * Returns the new addresses. A rename needs one former user, and a new address that has no other account in the
     * backup.
     */
    private List<String> restoreRenames(Collection<RegisterImage> images, List<RegisterImage> candidates) {
        Map<String, List<RegisterImage>> candidatesByNewAddress = candidates.stream()
                .collect(Collectors.groupingBy(rename -> UserDirectory.normalizeUserName(rename.getNewAddress())));
        for (RegisterImage image : images) {
            if (image.hasUserFingerprint()
                    && RegistryTransfer.findAssignedMailbox(image).isPresent()) {
                candidatesByNewAddress.computeIfPresent(
                        UserDirectory.normalizeUserName(image.getName()),
                        (_, renames) -> rejectOtherUsers(image, renames));
            }
        }
        List<RegisterImage> uniqueRenames = candidatesByNewAddress.values().stream()
                .filter(renames -> renames.size() == 1)
                .map(List::getFirst)
                .toList();
        uniqueRenames.forEach(rename -> client.sendMessage(
                "/restore/registers",
                RegisterImages.newBuilder().addRegisters(rename).build()));
        return uniqueRenames.stream().map(RegisterImage::getNewAddress).toList();
    }

    /** The user of {@code account} may equally have got the hash of a removed user, and that address as an alias. */
    private List<RegisterImage> rejectOtherUsers(RegisterImage account, List<RegisterImage> renames) {
        List<RegisterImage> ownRenames = renames.stream()
                .filter(rename -> rename.getName().equals(account.getName()))
                .toList();
        renames.stream()
                .filter(rename -> !ownRenames.contains(rename))
                .forEach(rename ->
                        jobs.reportWarning("%s may be the user %s of the backup. If so, run: directory attach %1$s %s"
                                .formatted(
                                        rename.getNewAddress(),
                                        rename.getName(),
                                        RegistryTransfer.findAssignedMailbox(rename)
                                                .orElseThrow())));
        return ownRenames;
    }
}

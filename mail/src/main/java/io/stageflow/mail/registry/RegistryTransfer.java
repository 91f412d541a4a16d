package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.AddressHistory;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegistryRoot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Copies the registry to a backup and from it. Methods block. */
public record RegistryTransfer(AccountRegistry registry) {
    /**
     * Precedes every epoch of the new cluster, whose nodes therefore never serve a removed user's version of the file.
     */
    private static final long RESTORED_REMOVAL_EPOCH = -1;

    public static boolean isRegistryKey(String key) {
        return key.startsWith(RegistryStage.KEY_PREFIX);
    }

    public static String getNoteKey(String noteName) {
        return RegistryStage.KEY_PREFIX + AccountRegistry.NOTE_PREFIX + noteName;
    }

    /** Returns the name of the register at a registry key, unless it is a note. */
    public static Optional<String> findRegisterName(String key) {
        return Optional.of(key.substring(RegistryStage.KEY_PREFIX.length()))
                .filter(name -> !name.startsWith(AccountRegistry.NOTE_PREFIX));
    }

    public ByteString readValue(String name) {
        return registry.getRegister(name).readValue();
    }

    /** Returns {@code address}, and the addresses that its accounts have got by renames. */
    public List<String> listRenamedAddresses(String address) {
        List<String> addresses = new ArrayList<>(List.of(address));
        for (int index = 0; index < addresses.size(); index++) {
            if (registry.recordedNames.mayContainName(addresses.get(index))) {
                AccountRegistry.decodeHistory(readValue(addresses.get(index))).stream()
                        .map(Assignment::getNewAddress)
                        .filter(newAddress -> !newAddress.isEmpty() && !addresses.contains(newAddress))
                        .forEach(addresses::add);
            }
        }
        return addresses;
    }

    /** Returns the mailbox of an LDAP entry's register, or that of an address's user in the user file. */
    public static Optional<String> findAssignedMailbox(RegisterImage image) {
        if (!isAddressRegister(image)) {
            return Optional.of(image.getValue().toStringUtf8())
                    .filter(_ -> !image.getName().isEmpty());
        }
        return LdapAccounts.findUnownedMailbox(image.getName(), AccountRegistry.decodeHistory(image.getValue()));
    }

    /** {@code image} is the register of an LDAP entry. */
    public static String getEntryId(RegisterImage image) {
        return image.getName().substring(LdapAccounts.ENTRY_PREFIX.length());
    }

    public static boolean isAddressRegister(RegisterImage image) {
        return !image.getName().isEmpty() && !image.getName().startsWith(LdapAccounts.ENTRY_PREFIX);
    }

    /** Returns the names of the registers of the LDAP entries to which {@code addressImage} assigns {@code mailbox}. */
    public static List<String> listEntryRegisters(RegisterImage addressImage, String mailbox) {
        return AccountRegistry.decodeHistory(addressImage.getValue()).stream()
                .filter(assignment ->
                        hasEntry(assignment) && assignment.getMailbox().equals(mailbox))
                .map(assignment -> LdapAccounts.getRegisterName(assignment.getEntryId()))
                .toList();
    }

    /** Snapshots can overlap, so their order decides only between images whose histories are equally advanced. */
    public static RegisterImage selectNewerImage(RegisterImage earlier, RegisterImage later) {
        return isAddressRegister(earlier) && countChanges(earlier) > countChanges(later) ? earlier : later;
    }

    /** Counts the start and the end of each assignment. */
    private static int countChanges(RegisterImage addressImage) {
        List<Assignment> history = AccountRegistry.decodeHistory(addressImage.getValue());
        return 2 * history.size() - (AccountRegistry.hasCurrentAssignment(history) ? 1 : 0);
    }

    private static boolean hasEntry(Assignment assignment) {
        return !assignment.getEntryId().isEmpty();
    }

    /** Empties a register of a cluster that has no mail, if it gives a mailbox to an LDAP entry. */
    public void unbindEntry(RegisterImage image) throws IOException {
        if (image.getName().startsWith(LdapAccounts.ENTRY_PREFIX)) {
            restoreRegister(image.toBuilder().clearValue().build());
        } else if (isAddressRegister(image)
                && AccountRegistry.decodeHistory(image.getValue()).stream().anyMatch(RegistryTransfer::hasEntry)) {
            registry.getRegister(image.getName()).updateValue(_ -> ByteString.EMPTY);
        }
    }

    /**
     * Records that the mailbox named {@code address} is in use, so that no new LDAP entry gets it while it is empty.
     * Returns the history.
     */
    public List<Assignment> reserveMailbox(String address) {
        return registry.updateHistory(address, history -> {
            if (history.isEmpty()) {
                history.add(Assignment.newBuilder().setMailbox(address).build());
            }
        });
    }

    /** Whether {@code mailbox} is the current one of its first address, and is assigned to no LDAP entry there. */
    public boolean isUnownedMailbox(String mailbox) {
        String address = AccountRegistry.getFirstAddress(mailbox);
        return LdapAccounts.findUnownedMailbox(address, AccountRegistry.decodeHistory(readValue(address)))
                .equals(Optional.of(mailbox));
    }

    /** Replaces a register of a cluster that has no mail. */
    public void restoreRegister(RegisterImage image) throws IOException {
        if (image.getName().isEmpty()) {
            RegistryRoot restored = RegistryRoot.parseFrom(image.getValue());
            registry.updateRoot(root -> {
                // Earlier releases recorded no URLs. Their scan stays complete, or renamed entries could take unowned
                // mail.
                if (!restored.getIsLdapScanComplete() || restored.getLdapScannedUrlsCount() > 0) {
                    root.clearLdapScannedUrls().addAllLdapScannedUrls(restored.getLdapScannedUrlsList());
                }
                root.setHasUnrecordedRemovals(restored.getHasUnrecordedRemovals())
                        .setLdapStartEpochMillis(restored.getLdapStartEpochMillis())
                        .setIsLdapScanComplete(restored.getIsLdapScanComplete());
            });
        } else if (image.getName().startsWith(LdapAccounts.ENTRY_PREFIX)) {
            registry.getRegister(image.getName()).updateValue(value -> {
                if (!value.isEmpty() && !value.equals(image.getValue())) {
                    // Nodes may have cached the value.
                    registry.recordedNames.addNames(List.of(image.getName()));
                }
                return image.getValue();
            });
        } else if (!image.getValue().isEmpty()) {
            List<Assignment> restored = AddressHistory.parseFrom(image.getValue()).getAssignmentsList().stream()
                    .map(assignment -> assignment.toBuilder()
                            .clearStartEpoch()
                            .clearOwnerFingerprint()
                            .clearIsWaiting()
                            .setRemovalEpoch(assignment.getRemovalEpoch() == 0 ? 0 : RESTORED_REMOVAL_EPOCH)
                            .build())
                    .toList();
            if (restored.size() > 1 || !AccountRegistry.hasCurrentAssignment(restored)) {
                registry.recordedNames.addNames(List.of(image.getName()));
            }
            registry.updateHistory(image.getName(), history -> {
                history.clear();
                history.addAll(restored);
            });
        }
    }

    /**
     * Ends the restored assignment of {@code address} and returns its mailbox. The present user gets an empty one. A
     * later line whose hash has the nonzero {@code fingerprint} waits for the operator.
     */
    public Optional<String> detachMailbox(String address, long fingerprint) {
        List<Assignment> restored = reserveMailbox(address);
        if (!AccountRegistry.hasCurrentAssignment(restored)) {
            return Optional.empty();
        }
        Assignment current = restored.getLast();
        Assignment ended = current.toBuilder()
                .setCredential(fingerprint == 0 ? ByteString.EMPTY : FileAccounts.encodeFingerprint(fingerprint))
                .setRemovalEpoch(RESTORED_REMOVAL_EPOCH)
                .build();
        registry.recordedNames.addNames(List.of(address));
        registry.updateHistory(address, history -> Collections.replaceAll(history, current, ended));
        return Optional.of(current.getMailbox());
    }

    /** Records that the account which {@link #detachMailbox} has ended continues at {@code newAddress}. */
    public void recordRename(String address, String newAddress) {
        registry.updateHistory(
                address,
                history -> history.add(history.removeLast().toBuilder()
                        .setIsSuperseded(true)
                        .setNewAddress(newAddress)
                        .build()));
    }

    /** Records that {@code address} has no user, so that its next user gets an empty mailbox. */
    public void recordMissingUser(String address) {
        registry.recordedNames.addNames(List.of(address));
        registry.updateHistory(address, history -> {
            Assignment last = history.isEmpty()
                    ? Assignment.newBuilder().setMailbox(address).build()
                    : history.removeLast();
            history.add(
                    last.getRemovalEpoch() == 0
                            ? last.toBuilder()
                                    .clearCredential()
                                    .setRemovalEpoch(RESTORED_REMOVAL_EPOCH)
                                    .build()
                            : last);
        });
    }
}

package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.AddressHistory;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegistryRoot;
import java.io.IOException;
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

    /** Returns the register of a registry key, unless it is a note. */
    public Optional<RegisterImage> readRegister(String key) {
        String name = key.substring(RegistryStage.KEY_PREFIX.length());
        return name.startsWith(AccountRegistry.NOTE_PREFIX)
                ? Optional.empty()
                : Optional.of(RegisterImage.newBuilder()
                        .setName(name)
                        .setValue(registry.getRegister(name).readValue())
                        .build());
    }

    /** Returns an empty register if {@code mailbox} belongs to the address of its name without a record of that. */
    public Optional<RegisterImage> findImplicitRegister(String mailbox) {
        boolean isImplicit = AccountRegistry.getFirstAddress(mailbox).equals(mailbox)
                && (!registry.recordedNames.mayContainName(mailbox)
                        || registry.getRegister(mailbox).readValue().isEmpty());
        return isImplicit
                ? Optional.of(RegisterImage.newBuilder().setName(mailbox).build())
                : Optional.empty();
    }

    public static boolean isAddressRegister(RegisterImage image) {
        return !image.getName().isEmpty() && !image.getName().startsWith(LdapAccounts.ENTRY_PREFIX);
    }

    /** Replaces a register of a cluster that has no mail. */
    public void restoreRegister(RegisterImage image) throws IOException {
        if (image.getName().isEmpty()) {
            RegistryRoot restored = RegistryRoot.parseFrom(image.getValue());
            registry.updateRoot(root -> root.setHasUnrecordedRemovals(restored.getHasUnrecordedRemovals())
                    .setLdapStartEpochMillis(restored.getLdapStartEpochMillis())
                    .setIsLdapScanComplete(restored.getIsLdapScanComplete()));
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

    /** Ends the restored assignment of {@code address} and returns its mailbox. The present user gets an empty one. */
    public Optional<String> detachMailbox(String address) {
        List<Assignment> restored = registry.updateHistory(address, history -> {
            if (history.isEmpty()) {
                history.add(Assignment.newBuilder().setMailbox(address).build());
            }
        });
        if (!AccountRegistry.hasCurrentAssignment(restored)) {
            return Optional.empty();
        }
        Assignment current = restored.getLast();
        Assignment ended = current.toBuilder()
                .clearCredential()
                .setRemovalEpoch(RESTORED_REMOVAL_EPOCH)
                .build();
        registry.recordedNames.addNames(List.of(address));
        registry.updateHistory(address, history -> Collections.replaceAll(history, current, ended));
        return Optional.of(current.getMailbox());
    }

    /** Records that {@code address} has no user, so that its next user gets an empty mailbox. */
    public void recordMissingUser(String address) {
        registry.recordedNames.addNames(List.of(address));
        long epoch =
                registry.updateRoot(root -> root.setEpoch(root.getEpoch() + 1)).getEpoch();
        registry.updateHistory(address, history -> {
            AddressAccounts accounts = new AddressAccounts(address, history);
            if (!accounts.isRemoved()) {
                accounts.endAccount(ByteString.EMPTY, epoch);
            }
        });
    }
}

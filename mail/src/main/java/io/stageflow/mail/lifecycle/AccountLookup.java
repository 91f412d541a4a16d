package io.stageflow.mail.lifecycle;

import io.stageflow.mail.directory.AccountIds;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import io.stageflow.mail.registry.RegistryTransfer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Answers the questions of backup, restore and erasure about accounts. Methods block. */
public record AccountLookup(AccountRegistry registry, UserDirectory directory) {
    /**
     * Identifies a user in a backup of any cluster.
     *
     * @param registerName empty if the directory's accounts are its addresses
     * @param fingerprint see {@link UserDirectory#findUserFingerprint}
     */
    public record Identity(String registerName, long fingerprint) {
        public boolean matchesRegister(RegisterImage image) {
            return RegistryTransfer.isAddressRegister(image)
                    ? fingerprint != 0
                            && image.getUserFingerprint() == fingerprint
                            && UserDirectory.normalizeUserName(image.getName()).equals(registerName)
                    : image.getName().equals(registerName);
        }
    }

    public Identity identifyUser(String address) {
        // A mailbox that is named after an address may be another person's in the backup of another cluster.
        if (directory
                .findIdMailbox(address)
                .join()
                .filter(AccountIds::isChosenIdMailbox)
                .isPresent()) {
            return new Identity("", 0);
        }
        OptionalLong fingerprint = directory.findUserFingerprint(address).join();
        return fingerprint.isPresent()
                ? new Identity(UserDirectory.normalizeUserName(address), fingerprint.getAsLong())
                : new Identity(
                        directory
                                .findAccountId(address)
                                .join()
                                .map(LdapAccounts::getRegisterName)
                                .orElse(""),
                        0);
    }

    /**
     * Returns the mailbox that was last assigned to the address {@code name}, or else {@code name} as a key. Fails if
     * an LDAP address had several: lookups do not show which entry had it last.
     */
    public String findRecordedMailbox(String name) {
        List<String> spellings = UserDirectory.listSpellings(name);
        List<String> ldapMailboxes = spellings.stream()
                .flatMap(spelling -> registry.listLdapMailboxes(spelling).stream())
                .distinct()
                .toList();
        if (ldapMailboxes.size() > 1) {
            throw new IllegalArgumentException(
                    "%s has no user, and had several mailboxes=%s. Name one with --key, which also reaches that of a renamed user."
                            .formatted(name, ldapMailboxes));
        }
        return spellings.stream()
                .flatMap(spelling -> registry.findLastMailbox(spelling).stream())
                .findFirst()
                .orElse(spellings.getFirst());
    }

    /**
     * Like {@link #findRecordedMailbox}, but fails unless that is known to be the mailbox of the address's last user.
     * An LDAP entry can have had any address between two of its lookups.
     */
    public String findFormerMailbox(String name) {
        String mailbox = findRecordedMailbox(name);
        if (AccountRegistry.getFirstAddress(name).equals(name) && registry.hasUsedLdap()) {
            throw new IllegalArgumentException(
                    "%s has no user, and LDAP does not show which entry had it last. Its only known mailbox=%s may be that of an earlier user. Name the mailbox with --key."
                            .formatted(name, mailbox));
        }
        return mailbox;
    }

    /** Returns the register of a registry key, unless it is a note. */
    Optional<RegisterImage> readRegister(String key) {
        return RegistryTransfer.findRegisterName(key).map(this::readNamedRegister);
    }

    /**
     * Returns the registers that say who has {@code mailbox}. Their own keys are listed at another time, when they may
     * not have existed yet.
     */
    List<RegisterImage> readMailboxRegisters(String mailbox) {
        if (AccountIds.isChosenIdMailbox(mailbox)) {
            return List.of();
        }
        String address = AccountRegistry.getFirstAddress(mailbox);
        if (directory.findUserFingerprint(address).join().isEmpty()) {
            RegisterImage history = readNamedRegister(address);
            return Stream.concat(
                            Stream.of(history),
                            RegistryTransfer.listEntryRegisters(history, mailbox).stream()
                                    .map(this::readNamedRegister))
                    .toList();
        }
        return new RegistryTransfer(registry)
                .listRenamedAddresses(address).stream()
                        .map(this::readNamedRegister)
                        .toList();
    }

    /** The register is at least as new as the fingerprint, so a new user is never paired with a former mailbox. */
    private RegisterImage readNamedRegister(String name) {
        RegisterImage.Builder image = RegisterImage.newBuilder().setName(name);
        OptionalLong fingerprint = RegistryTransfer.isAddressRegister(image.build())
                ? directory.findUserFingerprint(name).join()
                : OptionalLong.empty();
        Optional<String> mailbox = fingerprint.isPresent()
                ? directory
                        .findMailbox(name)
                        .exceptionally(_ -> Optional.empty())
                        .join()
                : Optional.empty();
        image.setValue(new RegistryTransfer(registry).readValue(name));
        fingerprint.ifPresent(value -> image.setUserFingerprint(
                mailbox.isPresent() && mailbox.equals(RegistryTransfer.findAssignedMailbox(image.build()))
                        ? value
                        : 0));
        return image.build();
    }
}

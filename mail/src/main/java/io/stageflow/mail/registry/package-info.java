/**
 * The replicated record of which mailbox belongs to which account (I15). A mailbox's key is the address that it was
 * created for, with a suffix if that address has had another mailbox. A line with an id needs no record.
 *
 * <p>The registry consists of compare-and-set registers in the keyed stage. Their keys start with {@code Registry:},
 * and mailbox keys are in lower case. {@code registry.proto} defines the messages.
 *
 * <pre>{@code
 * Registry:             index 0   RegistryRoot, with the versions of the user file
 *                       index 1.. pages of RecordedNames: hashes of 4 bytes, big-endian
 * Registry:ADDRESS      index 0   AddressHistory
 * Registry:Id:ENTRY_ID  index 0   the mailbox of an LDAP entry, in UTF-8
 * Registry:Note:NAME    index 0   the progress of a restore, or the ArrivalMarks of a mailbox
 * Registry:Note:hashes:BUCKET     FirstHashes: pairs of address hash and fingerprint, 8 bytes each, big-endian
 * }</pre>
 *
 * <p>Invariant: an address is in {@code RecordedNames} before its history has a removal, waits or names another mailbox
 * than the address itself. A lookup of any other address therefore reads nothing.
 */
package io.stageflow.mail.registry;

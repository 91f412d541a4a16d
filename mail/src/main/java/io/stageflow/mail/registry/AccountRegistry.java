package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.UidValidityFloor;
import io.stageflow.mail.proto.AddressHistory;
import io.stageflow.mail.proto.Assignment;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.RegistryRoot;
import io.stageflow.mail.proto.StateQuery;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.slf4j.LoggerFactory;

/**
 * One node's access to the registry. Thread-safe. Methods block, and throw {@code CompletionException} while a
 * partition that they need is unavailable.
 */
public final class AccountRegistry {
    static final String NOTE_PREFIX = "Note:";
    private static final String GENERATED_IDS_NOTE = "generated-ids";
    private static final int MAX_ASSIGNMENT_COUNT = 100;
    private static final int MAX_CONCURRENT_UPDATE_COUNT = 64;
    private static final int SUFFIX_LENGTH = 12;

    final RecordedNames recordedNames;
    final LdapScanLease scanLease = new LdapScanLease(this);
    private final KeyedClient client;

    public AccountRegistry(KeyedClient client) {
        this(client, System::nanoTime);
    }

    public AccountRegistry(KeyedClient client, LongSupplier nanoClock) {
        this.client = client;
        this.recordedNames = new RecordedNames(client, nanoClock);
    }

    /**
     * Keeps in {@code file} which addresses have a history, so that its loss is noticed. Must precede the first read.
     */
    public void openLocalNames(Path file) {
        recordedNames.openLocalCopy(file);
    }

    /** Makes the changes that other nodes have recorded visible to lookups on this node. */
    public void readChanges() {
        recordedNames.readNewNames();
    }

    /** Like {@link #readChanges}, for a periodic task. Lookups read the registry themselves while it fails. */
    public void tryReadChanges() {
        try {
            readChanges();
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(AccountRegistry.class)
                    .debug("The account registry is unavailable: {}", failure.toString());
        }
    }

    /** Returns the recorded mailboxes of {@code address}, oldest first, and the one that has its name. */
    public List<String> listMailboxes(String address) {
        List<String> mailboxes = new ArrayList<>(List.of(address));
        decodeHistory(getRegister(address).readValue()).forEach(assignment -> mailboxes.add(assignment.getMailbox()));
        return mailboxes.stream().distinct().toList();
    }

    /** Returns the mailbox that was assigned to {@code address} last, whether or not its user was removed. */
    public Optional<String> findLastMailbox(String address) {
        return decodeHistory(getRegister(address).readValue()).reversed().stream()
                .findFirst()
                .map(Assignment::getMailbox);
    }

    /**
     * Returns the mailboxes of all known users of {@code address}, or none unless the last recorded one is an LDAP
     * entry.
     */
    public List<String> listLdapMailboxes(String address) {
        List<Assignment> history = decodeHistory(getRegister(address).readValue());
        return LdapAccounts.endsWithEntry(history)
                ? Stream.concat(
                                Stream.of(address).filter(this::hasUserData),
                                history.stream().map(Assignment::getMailbox))
                        .distinct()
                        .toList()
                : List.of();
    }

    /**
     * Prepares {@code mailbox} for an address whose clients may have cached folders of {@code formerMailboxes} (I15).
     */
    public void raiseUidValidity(String mailbox, Collection<String> formerMailboxes) {
        formerMailboxes.stream()
                .distinct()
                .filter(former -> !former.equals(mailbox))
                .forEach(former -> UidValidityFloor.raiseFolders(
                        new MailboxClient(client, mailbox), new MailboxClient(client, former)));
    }

    public boolean hasUsedLdap() {
        return readRoot().getLdapStartEpochMillis() != 0;
    }

    /** Records that ids were generated from this cluster's assignments, which those of a backup may contradict. */
    public void reportGeneratedIds() {
        updateNote(GENERATED_IDS_NOTE, _ -> ByteString.copyFromUtf8("true"));
    }

    public boolean hasGeneratedIds() {
        return !updateNote(GENERATED_IDS_NOTE, value -> value).isEmpty();
    }

    /** Whether {@code mailbox} has messages or scripts. A script could forward the mail of a new owner (I15). */
    public boolean hasUserData(String mailbox) {
        MailboxReply reply = new MailboxClient(client, mailbox)
                .runQuery(StateQuery.newBuilder().setUsage(true).setIncludesScripts(true));
        return reply.getState().getMessageCount() > 0
                || reply.getFilter().getScripts().getScriptsCount() > 0;
    }

    public long countMessages(String mailbox) {
        return new MailboxClient(client, mailbox).readUsage().join().getMessageCount();
    }

    /**
     * Keeps a scan of the LDAP entries from starting within a minute, because it would miss mail that is being
     * restored.
     */
    public void postponeLdapScan() {
        scanLease.renewLease();
    }

    /** Returns a mailbox key that differs for each {@code seed}. It is no address, because no domain has a tilde. */
    public static String createMailboxKey(String address, String seed) {
        return address + "~" + DigestUtils.sha256Hex(seed).substring(0, SUFFIX_LENGTH);
    }

    /** Returns the address for which {@code mailbox} was created. */
    public static String getFirstAddress(String mailbox) {
        return mailbox.replaceFirst("~[0-9a-f]+$", "");
    }

    /**
     * Atomically changes a replicated value that no backup includes, and returns it. {@code change} may run several
     * times.
     */
    public ByteString updateNote(String name, UnaryOperator<ByteString> change) {
        return getRegister(NOTE_PREFIX + name).updateValue(change);
    }

    /** As {@link #updateNote} with an idempotent {@code change}, but a new note takes one request instead of two. */
    public void createOrUpdateNote(String name, UnaryOperator<ByteString> change) {
        getRegister(NOTE_PREFIX + name).createOrUpdateValue(change);
    }

    Register getRegister(String name) {
        return new Register(client, name, 0);
    }

    RegistryRoot readRoot() {
        return updateRoot(_ -> {});
    }

    RegistryRoot updateRoot(Consumer<RegistryRoot.Builder> change) {
        return decodeRoot(getRegister("").updateValue(value -> {
            RegistryRoot.Builder root = decodeRoot(value).toBuilder();
            change.accept(root);
            return root.build().toByteString();
        }));
    }

    /** Applies {@code change} atomically and returns the new history. {@code change} may run several times. */
    List<Assignment> updateHistory(String address, Consumer<List<Assignment>> change) {
        return decodeHistory(getRegister(address).updateValue(value -> {
            List<Assignment> history = new ArrayList<>(decodeHistory(value));
            change.accept(history);
            ByteString newValue = AddressHistory.newBuilder()
                    .addAllAssignments(
                            history.subList(Math.max(0, history.size() - MAX_ASSIGNMENT_COUNT), history.size()))
                    .build()
                    .toByteString();
            if (!newValue.equals(value) && !history.getLast().getMailbox().equals(address)) {
                recordedNames.addNames(List.of(address));
            }
            return newValue;
        }));
    }

    static boolean hasCurrentAssignment(List<Assignment> history) {
        return !history.isEmpty() && history.getLast().getRemovalEpoch() == 0;
    }

    static <T> void runConcurrently(Collection<T> items, Consumer<T> action) {
        items.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_UPDATE_COUNT, item -> {
                    action.accept(item);
                    return item;
                }))
                .forEach(_ -> {});
    }

    private static RegistryRoot decodeRoot(ByteString value) {
        return Codec.decodeTrusted(RegistryRoot::parseFrom, value.toByteArray());
    }

    static List<Assignment> decodeHistory(ByteString value) {
        return Codec.decodeTrusted(AddressHistory::parseFrom, value.toByteArray())
                .getAssignmentsList();
    }
}

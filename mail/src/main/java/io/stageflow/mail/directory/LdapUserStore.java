package io.stageflow.mail.directory;

import com.google.protobuf.ByteString;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds users with an LDAP search and checks passwords with a bind. It caches no entry, and starts during an outage
 * too.
 */
public final class LdapUserStore implements UserStore {
    /**
     * {@code urls} are tried in order. {@code %s} in {@code filter} stands for the address. An empty {@code bindName}
     * searches anonymously. The first of {@code idAttributes} that an entry has identifies it.
     */
    public record Options(
            List<String> urls,
            List<String> referralUrls,
            String bindName,
            String bindPassword,
            String baseName,
            String filter,
            String mailboxAttribute,
            String quotaAttribute,
            List<String> idAttributes) {
        /** {@code addressPattern} is in the syntax of a filter's value. */
        SearchRequest createRequest(String addressPattern) throws LDAPException {
            String[] attributes = Stream.of(
                            List.of(mailboxAttribute, quotaAttribute, CREATION_ATTRIBUTE),
                            idAttributes,
                            LdapCredentials.ATTRIBUTES,
                            LdapEntries.GROUP_ATTRIBUTES)
                    .flatMap(List::stream)
                    .toArray(String[]::new);
            return new SearchRequest(baseName, SearchScope.SUB, filter.replace("%s", addressPattern), attributes);
        }
    }

    public static final String DEFAULT_FILTER = "(|(mail=%s)(mailLocalAddress=%s)(mailAlternateAddress=%s))";
    /** Those of RFC 4530, Active Directory and 389 Directory Server. */
    public static final List<String> DEFAULT_ID_ATTRIBUTES = List.of("entryUUID", "objectGUID", "nsUniqueId");

    private static final Logger LOGGER = LoggerFactory.getLogger(LdapUserStore.class);
    private static final String CREATION_ATTRIBUTE = "createTimestamp";
    private static final String MODIFICATION_ATTRIBUTE = "modifyTimestamp";
    private static final String FAILED_RENEWAL_NOTE_PREFIX = "ldap-failed-renewal:";
    private static final int SCAN_PAGE_TIMEOUT_MILLIS = 50_000;

    private final Options options;
    private final SearchRequest probeRequest;
    /** The servers of {@code urls}, and then each one of {@code referralUrls}. */
    private final List<LdapServers> allServers = new ArrayList<>();

    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().name("directory-registry-", 0).daemon().factory());
    private volatile @Nullable LdapAccounts accounts;
    private volatile @Nullable AccountRegistry registry;
    private volatile boolean isScanComplete;

    public LdapUserStore(Options options) {
        this.options = options;
        if (!options.filter().contains("%s")) {
            throw new IllegalArgumentException("filter=%s does not contain %%s".formatted(options.filter()));
        }
        try {
            Filter.create(options.filter());
            probeRequest = options.createRequest("probe@stageflow.invalid");
            SimpleBindRequest bindRequest = new SimpleBindRequest(options.bindName(), options.bindPassword());
            allServers.add(createServers(options.urls(), bindRequest, ""));
            for (String url : options.referralUrls()) {
                allServers.add(createServers(List.of(url), bindRequest, url));
            }
        } catch (LDAPException failure) {
            throw new IllegalArgumentException(failure.getMessage(), failure);
        }
    }

    private LdapServers createServers(List<String> urls, SimpleBindRequest bindRequest, String noteSuffix)
            throws LDAPException {
        return new LdapServers(
                urls,
                bindRequest,
                probeRequest.getBaseDN(),
                change -> Objects.requireNonNull(registry, "the store is not started")
                        .updateNote("ldap-changes:" + noteSuffix, change));
    }

    @Override
    public void startStore(AccountRegistry registry, Metrics metrics) {
        this.registry = registry;
        accounts = new LdapAccounts(registry, options.referralUrls(), this::containsEntry);
        scheduler.scheduleWithFixedDelay(registry::tryReadChanges, 0, 1, TimeUnit.SECONDS);
        scheduler.scheduleWithFixedDelay(this::probeDirectory, 0, 5, TimeUnit.SECONDS);
        scheduler.scheduleWithFixedDelay(this::scanIfNeeded, 0, 5, TimeUnit.SECONDS);
    }

    /** Trusts the servers with the content that they have now. Blocks. */
    public void acceptServers() {
        allServers.forEach(LdapServers::acceptServers);
    }

    /** See {@link LdapAccounts#acceptNewIds}. Blocks. */
    public void acceptNewIds(boolean areSameUsers) {
        getAccounts().acceptNewIds(areSameUsers);
    }

    private void probeDirectory() {
        try {
            allServers.forEach(servers -> servers.probeServers(probeRequest));
            getAccounts().maintainIdSample();
        } catch (RuntimeException failure) {
            LOGGER.debug("The probe of the LDAP directory failed: {}", failure.toString());
        }
    }

    private boolean containsEntry(String entryId) {
        try {
            return containsAccount(entryId);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public List<User> findUsers(List<String> addresses) throws IOException {
        return runLookup(new LdapLookup(options, allServers), addresses);
    }

    @Override
    public List<User> findLoginUsers(List<String> addresses) throws IOException {
        return runLookup(new LdapLookup(options, allServers, /* expandsGroups= */ false), addresses);
    }

    private List<User> runLookup(LdapLookup lookup, List<String> addresses) throws IOException {
        try {
            return lookup.findUsers(addresses).stream().<User>map(LdapUser::new).toList();
        } catch (LDAPException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    @Override
    public boolean containsAccount(String accountId) throws IOException {
        byte[] id = Base64.getDecoder().decode(accountId);
        try {
            return new LdapLookup(options, allServers)
                    .containsUser(Filter.createORFilter(options.idAttributes().stream()
                            .map(attribute -> Filter.createEqualityFilter(attribute, id))
                            .toList()));
        } catch (LDAPException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        allServers.forEach(LdapServers::close);
    }

    /**
     * Once per cluster and server, binds the stored mail to the present entries, before one of them is renamed or
     * replaced. The restore of a backup can make another scan necessary.
     */
    private void scanIfNeeded() {
        try {
            if (!getAccounts().isScanComplete()) {
                isScanComplete = false;
                if (!getAccounts().tryAcquireScanLease()) {
                    return;
                }
                scanEntries();
                getAccounts().completeScan();
            }
            if (!isScanComplete) {
                isScanComplete = true;
                LOGGER.info("The stored mailboxes are bound to their LDAP entries");
            }
        } catch (IOException | LDAPException | RuntimeException failure) {
            if (!isScanComplete) {
                LOGGER.warn("Cannot bind the stored mailboxes to their LDAP entries yet: {}", failure.toString());
            }
        }
    }

    private void scanEntries() throws IOException, LDAPException {
        SearchRequest request = options.createRequest("*");
        // Entries that the filter excludes now, such as disabled ones, own their mail too.
        request.setFilter(Filter.createPresenceFilter(options.mailboxAttribute()));
        request.setResponseTimeoutMillis(SCAN_PAGE_TIMEOUT_MILLIS);
        // An entry without an id fails the scan only after the others are bound.
        AtomicReference<@Nullable IllegalArgumentException> entryFailure = new AtomicReference<>();
        Set<String> unfollowedUrls =
                new LdapLookup(options, allServers).scanEntries(request, page -> recordPage(page, entryFailure::set));
        if (entryFailure.get() != null) {
            throw new IOException(entryFailure.get());
        }
        if (!unfollowedUrls.isEmpty()) {
            LOGGER.warn(
                    "The entries at {} are bound once directory.ldap.referral_urls has their servers", unfollowedUrls);
        }
    }

    private void recordPage(SearchResult page, Consumer<IllegalArgumentException> failureConsumer) {
        List<LdapAccounts.User> users = new ArrayList<>();
        for (Entry entry : page.getSearchEntries()) {
            try {
                if (LdapEntries.isUser(entry)) {
                    users.add(identifyEntry(entry));
                }
            } catch (IllegalArgumentException failure) {
                failureConsumer.accept(failure);
            }
        }
        getAccounts().recordScannedUsers(users);
    }

    private LdapAccounts getAccounts() {
        return Objects.requireNonNull(accounts, "the store is not started");
    }

    /** Sorted, because the values of an attribute have no order. */
    private List<String> listAddresses(Entry entry) {
        return LdapEntries.listValues(entry, options.mailboxAttribute()).stream()
                .map(Addresses::normalizeAddress)
                .sorted()
                .toList();
    }

    private LdapAccounts.User identifyEntry(Entry entry) {
        List<String> addresses = listAddresses(entry);
        Optional<String> idAttribute =
                options.idAttributes().stream().filter(entry::hasAttribute).findFirst();
        if (addresses.isEmpty() || idAttribute.isEmpty()) {
            throw new IllegalArgumentException(
                    "the LDAP entry %s needs readable values of mailboxAttribute=%s and one of idAttributes=%s"
                            .formatted(entry.getDN(), options.mailboxAttribute(), options.idAttributes()));
        }
        return new LdapAccounts.User(
                Base64.getEncoder().encodeToString(entry.getAttributeValueBytes(idAttribute.get())),
                Stream.concat(
                                addresses.stream(),
                                addresses.stream().flatMap(address -> Addresses.listSpellings(address).stream()))
                        .distinct()
                        .toList(),
                getEpochMillis(entry, CREATION_ATTRIBUTE),
                getEpochMillis(entry, MODIFICATION_ATTRIBUTE));
    }

    private static long getEpochMillis(Entry entry, String attribute) {
        return Optional.ofNullable(entry.getAttributeValueAsDate(attribute))
                .map(date -> date.toInstant().toEpochMilli())
                .orElse(0L);
    }

    private final class LdapUser implements User {
        private final Entry entry;
        private final LdapServers.Source source;
        private final LdapAccounts.User identity;

        LdapUser(LdapLookup.Match match) {
            this.entry = match.entry();
            this.source = match.source();
            this.identity = identifyEntry(entry);
        }

        @Override
        public Optional<String> getAccountId() {
            return Optional.of(identity.entryId());
        }

        @Override
        public List<String> getAddresses() {
            return listAddresses(entry);
        }

        /** A negative value means no quota. An invalid one must stop neither mail nor logins. */
        @Override
        public long getQuotaBytes() {
            String quota = entry.getAttributeValue(options.quotaAttribute());
            try {
                return quota == null || quota.startsWith("-") ? 0 : ByteSizes.parseSize(quota);
            } catch (IllegalArgumentException failure) {
                LOGGER.warn("Ignoring the quota of the LDAP entry {}: {}", entry.getDN(), failure.getMessage());
                return 0;
            }
        }

        @Override
        public long getCredentialVersion() {
            return LdapCredentials.computeCredentialVersion(entry, identity.entryId());
        }

        @Override
        public boolean isDisabled() {
            return LdapCredentials.isDisabled(entry);
        }

        @Override
        public long getPasswordVersion() {
            return LdapCredentials.computePasswordVersion(entry, identity.entryId());
        }

        /** A wrong clock only ends a session early or costs another bind. */
        @Override
        public boolean recheckPassword(String password, long checkEpochMillis) throws IOException {
            AccountRegistry notes = Objects.requireNonNull(registry, "the store is not started");
            String noteName = FAILED_RENEWAL_NOTE_PREFIX + identity.entryId();
            ByteString failureTime = notes.updateNote(noteName, value -> value);
            long nowMillis = System.currentTimeMillis();
            if (!failureTime.isEmpty() && Long.parseLong(failureTime.toStringUtf8()) > checkEpochMillis) {
                return false;
            }
            if (checkPassword(password)) {
                return true;
            }
            notes.updateNote(noteName, _ -> ByteString.copyFromUtf8(Long.toString(nowMillis + 1)));
            return false;
        }

        @Override
        public boolean checkPassword(String password) throws IOException {
            return source.servers().checkPassword(entry.getDN(), password);
        }

        @Override
        public @Nullable String findCachedMailbox() {
            return source.isCurrent() ? getAccounts().findCachedMailbox(identity) : null;
        }

        @Override
        public String resolveMailbox() {
            if (!source.isCurrent() && getAccounts().hasLostAddress(identity)) {
                throw new UnavailableException(
                        "an address of the LDAP entry %s has had a later owner, and the replica may be outdated"
                                .formatted(entry.getDN()));
            }
            return getAccounts().resolveMailbox(identity);
        }

        @Override
        public void attachMailbox(String mailbox) {
            getAccounts().attachMailbox(identity, mailbox);
        }
    }
}

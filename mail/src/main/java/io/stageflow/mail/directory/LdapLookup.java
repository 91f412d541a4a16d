package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The searches for one recipient, login name or scan. It expands groups and follows references to configured servers.
 */
final class LdapLookup {
    /** A user's entry and the servers that hold it. */
    record Match(Entry entry, LdapServers servers) {}

    private interface Search {
        void runSearch(List<LdapServers> alternatives, SearchRequest request) throws IOException, LDAPException;
    }

    static final List<String> GROUP_ATTRIBUTES = List.of("objectClass", "member", "uniqueMember", "memberUid");

    private static final List<String> GROUP_CLASSES =
            List.of("group", "groupOfNames", "groupOfUniqueNames", "posixGroup");
    private static final Filter GROUP_FILTER = Filter.createORFilter(GROUP_CLASSES.stream()
            .map(name -> Filter.createEqualityFilter("objectClass", name))
            .toList());
    /** Active Directory refers to these partitions in every search of a domain. They hold no users. */
    private static final Pattern SYSTEM_PARTITION =
            Pattern.compile("(?i)(DC=DomainDnsZones|DC=ForestDnsZones|CN=Configuration),.*");

    private final LdapUserStore.Options options;
    private final List<LdapServers> allServers;
    private final List<LdapServers> mainServers;
    private final boolean expandsGroups;
    private final List<Match> matches = new ArrayList<>();
    private final Set<String> visitedEntries = new HashSet<>();
    private final Set<List<String>> visitedReferences = new HashSet<>();
    private final Set<String> unfollowedUrls = new LinkedHashSet<>();
    private int foundEntryCount;

    /** The lookup starts at the first of {@code allServers}. */
    LdapLookup(LdapUserStore.Options options, List<LdapServers> allServers) {
        this(options, allServers, /* expandsGroups= */ true);
    }

    LdapLookup(LdapUserStore.Options options, List<LdapServers> allServers, boolean expandsGroups) {
        this.options = options;
        this.expandsGroups = expandsGroups;
        this.allServers = allServers;
        this.mainServers = List.of(allServers.getFirst());
    }

    /**
     * Fails rather than use a fallback of the first address, or return an empty list, if a part of the subtree was not
     * searched.
     */
    List<Match> findUsers(List<String> addresses) throws IOException, LDAPException {
        for (String address : addresses) {
            if (!UserDirectory.normalizeUserName(address)
                    .equals(UserDirectory.normalizeUserName(addresses.getFirst()))) {
                requireCompleteSearch();
            }
            collectUsers(mainServers, options.createRequest(Filter.encodeValue(address)));
            if (!matches.isEmpty()) {
                return matches;
            }
        }
        requireCompleteSearch();
        return List.of();
    }

    /** Whether a user matches {@code filter}, whether or not it matches the configured one. */
    boolean containsUser(Filter filter) throws IOException, LDAPException {
        SearchRequest request = options.createRequest("*");
        request.setFilter(filter);
        collectUsers(mainServers, request);
        if (matches.isEmpty()) {
            requireCompleteSearch();
        }
        return !matches.isEmpty();
    }

    /** Passes all pages of {@code request} to {@code consumer}, and returns the references that it cannot follow. */
    Set<String> scanEntries(SearchRequest request, Consumer<SearchResult> consumer) throws IOException, LDAPException {
        scanServers(mainServers, request, consumer);
        return unfollowedUrls;
    }

    static boolean isUser(Entry entry) {
        return !isGroup(entry) && !entry.hasObjectClass("contact");
    }

    static List<String> listValues(Entry entry, String attribute) {
        String[] values = entry.getAttributeValues(attribute);
        return values == null ? List.of() : List.of(values);
    }

    private static boolean isGroup(Entry entry) {
        return GROUP_CLASSES.stream().anyMatch(entry::hasObjectClass) && !entry.hasObjectClass("posixAccount");
    }

    /** Returns whether the server had an entry or a reference. */
    private boolean collectUsers(List<LdapServers> alternatives, SearchRequest request)
            throws IOException, LDAPException {
        Map<String, Entry> entries = new LinkedHashMap<>();
        Set<List<String>> references = new LinkedHashSet<>();
        LdapServers servers = LdapServers.runOnAny(alternatives, pool -> {
            try {
                new LdapSearch(
                                pool,
                                request,
                                options.mailboxAttribute(),
                                /* isPaged= */ false,
                                result -> {
                                    result.getSearchEntries().forEach(entry -> entries.put(entry.getDN(), entry));
                                    addReferences(result, references);
                                    checkUserCount(entries.size());
                                })
                        .runSearch();
            } catch (LDAPException failure) {
                // A group may name a member that was deleted, or that another server holds.
                if (failure.getResultCode().equals(ResultCode.REFERRAL)) {
                    references.add(List.of(failure.getReferralURLs()));
                } else if (!failure.getResultCode().equals(ResultCode.NO_SUCH_OBJECT) || !isMemberRequest(request)) {
                    throw failure;
                }
            }
            return entries;
        });
        foundEntryCount += entries.size();
        for (Entry entry : entries.values()) {
            if (!visitedEntries.add(entry.getDN())) {
                continue;
            }
            if (expandsGroups && isGroup(entry)) {
                collectMembers(servers, entry);
            } else if (isUser(entry)) {
                matches.add(new Match(entry, servers));
                checkUserCount(matches.size());
            }
        }
        followReferences(references, request, this::collectUsers);
        return !entries.isEmpty() || !references.isEmpty();
    }

    private void scanServers(List<LdapServers> alternatives, SearchRequest request, Consumer<SearchResult> consumer)
            throws IOException, LDAPException {
        Set<List<String>> references = new LinkedHashSet<>();
        LdapServers.runOnAny(alternatives, pool -> {
            LDAPConnection connection = pool.getConnection();
            try {
                new LdapSearch(
                                connection,
                                request,
                                options.mailboxAttribute(),
                                /* isPaged= */ true,
                                consumer.andThen(result -> addReferences(result, references)))
                        .runSearch();
            } catch (LDAPException failure) {
                if (!failure.getResultCode().equals(ResultCode.REFERRAL)) {
                    throw failure;
                }
                references.add(List.of(failure.getReferralURLs()));
            } finally {
                pool.discardConnection(connection);
            }
            return references;
        });
        followReferences(
                references,
                request,
                (referredServers, referredRequest) -> scanServers(referredServers, referredRequest, consumer));
    }

    private static void addReferences(SearchResult result, Set<List<String>> references) {
        result.getSearchReferences().forEach(reference -> references.add(List.of(reference.getReferralURLs())));
    }

    private void followReferences(Set<List<String>> references, SearchRequest request, Search search)
            throws IOException, LDAPException {
        for (List<String> urls : references) {
            if (visitedReferences.add(Stream.concat(
                            urls.stream(),
                            Stream.of(request.getBaseDN(), request.getFilter().toString()))
                    .toList())) {
                followReference(urls, request, search);
            }
        }
    }

    /** A member counts if it matches the filter with any address, so the filter's other conditions apply to it. */
    private void collectMembers(LdapServers servers, Entry group) throws IOException, LDAPException {
        for (String attribute : List.of("member", "uniqueMember")) {
            for (String memberName : listValues(group, attribute)) {
                SearchRequest request = options.createRequest("*");
                // RFC 4517 allows a bit string after the name of a uniqueMember.
                request.setBaseDN(memberName.replaceFirst("#'[01]*'B$", ""));
                request.setScope(SearchScope.BASE);
                request.setFilter(Filter.createORFilter(request.getFilter(), GROUP_FILTER));
                // A referred server need not refer back for a name outside its subtree.
                if (!collectUsers(List.of(servers), request) && !mainServers.contains(servers)) {
                    collectUsers(mainServers, request);
                }
            }
        }
        for (String userId : listValues(group, "memberUid")) {
            SearchRequest request = options.createRequest("*");
            request.setFilter(Filter.createANDFilter(Filter.createEqualityFilter("uid", userId), request.getFilter()));
            int previousEntryCount = foundEntryCount;
            collectUsers(mainServers, request);
            if (foundEntryCount == previousEntryCount && !unfollowedUrls.isEmpty() && !containsUserId(userId)) {
                requireCompleteSearch();
            }
        }
    }

    /** An entry that the configured filter excludes is not a member that another server holds. */
    private boolean containsUserId(String userId) throws IOException, LDAPException {
        return new LdapLookup(options, allServers, /* expandsGroups= */ false)
                .containsUser(Filter.createEqualityFilter("uid", userId));
    }

    /** {@code urls} are alternatives. The bind password goes only to servers that the configuration names. */
    private void followReference(List<String> urls, SearchRequest request, Search search)
            throws IOException, LDAPException {
        for (String text : urls) {
            LDAPURL url = new LDAPURL(text);
            if (SYSTEM_PARTITION.matcher(url.getBaseDN().toString()).matches()) {
                return;
            }
            List<LdapServers> alternatives = listServers(urls, url.getBaseDN());
            if (!alternatives.isEmpty()) {
                SearchRequest referredRequest = request.duplicate();
                if (url.baseDNProvided()) {
                    referredRequest.setBaseDN(url.getBaseDN());
                }
                search.runSearch(alternatives, referredRequest);
                return;
            }
        }
        unfollowedUrls.addAll(urls);
        if (isMemberRequest(request)) {
            requireCompleteSearch();
        }
    }

    /** Returns the configured servers of those {@code urls} that name {@code baseName}. */
    private List<LdapServers> listServers(List<String> urls, DN baseName) throws LDAPException {
        List<LdapServers> alternatives = new ArrayList<>();
        for (String text : urls) {
            LDAPURL url = new LDAPURL(text);
            if (url.getBaseDN().equals(baseName)) {
                allServers.stream()
                        .filter(servers -> servers.containsServer(url))
                        .findFirst()
                        .ifPresent(alternatives::add);
            }
        }
        return alternatives;
    }

    private void requireCompleteSearch() throws IOException {
        if (!unfollowedUrls.isEmpty()) {
            throw new IOException("the LDAP server refers to %s; add that server to directory.ldap.referral_urls"
                    .formatted(unfollowedUrls));
        }
    }

    private static boolean isMemberRequest(SearchRequest request) {
        return request.getScope().equals(SearchScope.BASE);
    }

    private static void checkUserCount(int userCount) {
        if (userCount > UserIndex.MAX_ALIAS_MAILBOX_COUNT) {
            throw new IllegalArgumentException(
                    "an address names more than %d LDAP entries".formatted(UserIndex.MAX_ALIAS_MAILBOX_COUNT));
        }
    }
}

package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.Attribute;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The searches for one recipient, login name or scan. It expands groups and follows references to configured servers.
 */
final class LdapLookup {
    /** A user's entry and the servers that hold it. */
    record Match(Entry entry, LdapServers.Source source) {}

    private interface Search {
        void runSearch(List<LdapServers> alternatives, SearchRequest request) throws IOException, LDAPException;
    }

    /** Active Directory returns a large attribute in parts. The last one ends at {@code *}. */
    private static final Pattern VALUE_RANGE = Pattern.compile("(?i)member;range=\\d+-(\\d+|\\*)");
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
    private boolean hasUncertainSource;
    private boolean hasGroup;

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
            if (hasGroup) {
                requireCurrentServers();
            }
            if (!matches.isEmpty()) {
                return matches;
            }
            if (hasGroup) {
                throw new IOException(
                        "the LDAP group of address=%s has no readable member with an address".formatted(address));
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
        requireCurrentServers();
        return unfollowedUrls;
    }

    /** Returns whether the server had an entry or a reference. */
    private boolean collectUsers(List<LdapServers> alternatives, SearchRequest request)
            throws IOException, LDAPException {
        Map<String, Entry> entries = new LinkedHashMap<>();
        Set<List<String>> references = new LinkedHashSet<>();
        LdapServers.Source source = LdapServers.runOnAny(alternatives, pool -> {
            entries.clear();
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
        hasUncertainSource |= !source.isCurrent();
        for (Entry entry : entries.values()) {
            if (!visitedEntries.add(entry.getDN())) {
                continue;
            }
            if (expandsGroups && LdapEntries.isGroup(entry)) {
                hasGroup = true;
                collectMembers(source.servers(), entry);
            } else if (LdapEntries.isUser(entry)) {
                matches.add(new Match(entry, source));
                checkUserCount(matches.size());
            }
        }
        followReferences(references, request, this::collectUsers);
        return !entries.isEmpty() || !references.isEmpty();
    }

    private void scanServers(List<LdapServers> alternatives, SearchRequest request, Consumer<SearchResult> consumer)
            throws IOException, LDAPException {
        Set<List<String>> references = new LinkedHashSet<>();
        LdapServers.Source source = LdapServers.runOnAny(alternatives, pool -> {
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
        hasUncertainSource |= !source.isCurrent();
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
        for (String attribute : LdapEntries.UNSUPPORTED_MEMBER_ATTRIBUTES) {
            if (group.hasAttribute(attribute)) {
                throw new IOException(
                        "cannot expand attribute=%s of the LDAP group %s".formatted(attribute, group.getDN()));
            }
        }
        for (String memberUrl : LdapEntries.listValues(group, "memberURL")) {
            collectDynamicMembers(servers, group, new LDAPURL(memberUrl));
        }
        for (String memberName : listMemberNames(servers, group)) {
            SearchRequest request = options.createRequest("*");
            // RFC 4517 allows a bit string after the name of a uniqueMember.
            request.setBaseDN(memberName.replaceFirst("#'[01]*'B$", ""));
            request.setScope(SearchScope.BASE);
            request.setFilter(Filter.createORFilter(request.getFilter(), LdapEntries.GROUP_FILTER));
            // A referred server need not refer back for a name outside its subtree.
            if (!collectUsers(List.of(servers), request) && !mainServers.contains(servers)) {
                collectUsers(mainServers, request);
            }
        }
        for (String userId : LdapEntries.listValues(group, "memberUid")) {
            SearchRequest request = options.createRequest("*");
            request.setFilter(Filter.createANDFilter(Filter.createEqualityFilter("uid", userId), request.getFilter()));
            int previousEntryCount = foundEntryCount;
            collectUsers(mainServers, request);
            if (foundEntryCount == previousEntryCount && !unfollowedUrls.isEmpty() && !containsUserId(userId)) {
                requireCompleteSearch();
            }
        }
    }

    private void collectDynamicMembers(LdapServers servers, Entry group, LDAPURL url)
            throws IOException, LDAPException {
        if (url.hostProvided() && !servers.containsServer(url)) {
            throw new IOException(
                    "the LDAP group %s has members on another server, memberURL=%s".formatted(group.getDN(), url));
        }
        SearchRequest request = options.createRequest("*");
        request.setBaseDN(url.getBaseDN());
        request.setScope(url.getScope());
        request.setFilter(Filter.createANDFilter(
                url.getFilter(), Filter.createORFilter(request.getFilter(), LdapEntries.GROUP_FILTER)));
        collectUsers(List.of(servers), request);
        requireCompleteSearch();
    }

    private static List<String> listMemberNames(LdapServers servers, Entry group) throws IOException {
        List<String> names = new ArrayList<>(LdapEntries.listValues(group, "member"));
        names.addAll(LdapEntries.listValues(group, "uniqueMember"));
        for (Attribute part = findRangedMembers(group); part != null; ) {
            names.addAll(List.of(part.getValues()));
            String lastIndex = VALUE_RANGE.matcher(part.getName()).replaceFirst("$1");
            if (lastIndex.equals("*")) {
                break;
            }
            String start = "member;range=%d-".formatted(Long.parseLong(lastIndex) + 1);
            part = servers.runOperation(pool -> Optional.ofNullable(pool.getEntry(group.getDN(), start + "*")))
                    .map(LdapLookup::findRangedMembers)
                    .filter(next -> next.getName().regionMatches(true, 0, start, 0, start.length()))
                    .orElseThrow(() ->
                            new IOException("the LDAP group %s has no attribute=%s*".formatted(group.getDN(), start)));
        }
        return names;
    }

    private static @Nullable Attribute findRangedMembers(Entry group) {
        return group.getAttributes().stream()
                .filter(attribute -> VALUE_RANGE.matcher(attribute.getName()).matches())
                .findFirst()
                .orElse(null);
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

    private void requireCurrentServers() throws IOException {
        if (hasUncertainSource) {
            throw new IOException("no contextCSN shows that the LDAP server in use is current;"
                    + " if it is, run `directory accept-servers`");
        }
    }

    private void requireCompleteSearch() throws IOException {
        requireCurrentServers();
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

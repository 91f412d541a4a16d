package io.stageflow.mail.directory;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPInterface;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A search whose result may exceed the server's size limit for one request. It is then divided by prefixes of the
 * values of {@code splitAttribute}. {@code consumer} gets every partial result, so it may see an entry repeatedly.
 *
 * @param isPaged whether to request pages (RFC 2696), which needs a single {@code connection} and not a pool
 */
record LdapSearch(
        LDAPInterface connection,
        SearchRequest request,
        String splitAttribute,
        boolean isPaged,
        Consumer<SearchResult> consumer) {
    private static final int PAGE_SIZE = 500;

    void runSearch() throws LDAPException {
        searchPrefix("");
    }

    private void searchPrefix(String prefix) throws LDAPException {
        List<Filter> conditions = new ArrayList<>(List.of(request.getFilter()));
        if (!prefix.isEmpty()) {
            conditions.add(Filter.createSubInitialFilter(splitAttribute, prefix));
        }
        while (true) {
            Set<String> longerPrefixes = new TreeSet<>();
            Consumer<SearchResult> collector =
                    consumer.andThen(result -> longerPrefixes.addAll(listLongerPrefixes(result, prefix)));
            try {
                readPages(
                        conditions.size() == 1 ? conditions.getFirst() : Filter.createANDFilter(conditions),
                        isPaged ? PAGE_SIZE : 0,
                        collector);
                return;
            } catch (LDAPSearchException failure) {
                if (!failure.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
                    throw failure;
                }
                collector.accept(failure.getSearchResult());
                int conditionCount = conditions.size();
                for (String longerPrefix : longerPrefixes) {
                    Filter exclusion =
                            Filter.createNOTFilter(Filter.createSubInitialFilter(splitAttribute, longerPrefix));
                    if (!conditions.contains(exclusion)) {
                        searchPrefix(longerPrefix);
                        conditions.add(exclusion);
                    }
                }
                if (conditions.size() == conditionCount) {
                    throw failure;
                }
            }
        }
    }

    /** A {@code pageSize} of 0 requests no pages. OpenLDAP refuses one above its limit, so that is halved. */
    private void readPages(Filter filter, int pageSize, Consumer<SearchResult> collector) throws LDAPException {
        SearchRequest pageRequest = request.duplicate();
        pageRequest.setFilter(filter);
        ASN1OctetString cookie = new ASN1OctetString();
        do {
            if (pageSize > 0) {
                pageRequest.setControls(new SimplePagedResultsControl(pageSize, cookie));
            }
            SearchResult result;
            try {
                result = connection.search(pageRequest);
            } catch (LDAPSearchException failure) {
                if (pageSize == 0
                        || cookie.getValueLength() > 0
                        || !failure.getResultCode().equals(ResultCode.ADMIN_LIMIT_EXCEEDED)) {
                    throw failure;
                }
                readPages(filter, pageSize / 2, collector);
                return;
            }
            collector.accept(result);
            SimplePagedResultsControl response = SimplePagedResultsControl.get(result);
            cookie = response == null ? new ASN1OctetString() : response.getCookie();
        } while (cookie.getValueLength() > 0);
    }

    private List<String> listLongerPrefixes(SearchResult result, String prefix) {
        return result.getSearchEntries().stream()
                .flatMap(entry -> Stream.ofNullable(entry.getAttributeValues(splitAttribute))
                        .flatMap(Stream::of))
                .map(value -> value.toLowerCase(Locale.ROOT))
                .filter(value -> value.length() > prefix.length() && value.startsWith(prefix))
                .map(value -> value.substring(0, value.offsetByCodePoints(prefix.length(), 1)))
                .distinct()
                .toList();
    }
}

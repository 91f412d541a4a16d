package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.FailoverServerSet;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPConnectionPool;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.ServerSet;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import com.unboundid.ldap.sdk.SingleServerSet;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.stageflow.mail.directory.UserDirectory.Account;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/**
 * Finds users with an LDAP search and checks passwords with a bind. It caches nothing, and starts during an outage too.
 */
public final class LdapUserStore implements UserStore {
    /**
     * {@code urls} are tried in order. {@code %s} in {@code filter} stands for the address. An empty {@code bindName}
     * searches anonymously.
     */
    public record Options(
            List<String> urls,
            String bindName,
            String bindPassword,
            String baseName,
            String filter,
            String mailboxAttribute,
            String quotaAttribute) {}

    public static final String DEFAULT_FILTER = "(|(mail=%s)(mailLocalAddress=%s)(mailAlternateAddress=%s))";

    private static final int TIMEOUT_MILLIS = 3000;

    private final Options options;
    private final ServerSet servers;
    private final LDAPConnectionPool pool;
    /** After a timeout, calls fail at once until this time, so that queued lookups do not each wait for their own. */
    private volatile long retryNanos = System.nanoTime();

    public LdapUserStore(Options options) {
        this.options = options;
        if (!options.filter().contains("%s")) {
            throw new IllegalArgumentException("filter=%s does not contain %%s".formatted(options.filter()));
        }
        try {
            Filter.create(options.filter());
            List<ServerSet> members = new ArrayList<>();
            for (String url : options.urls()) {
                members.add(createServer(new LDAPURL(url)));
            }
            servers = new FailoverServerSet(members);
            pool = new LDAPConnectionPool(
                    servers,
                    new SimpleBindRequest(options.bindName(), options.bindPassword()),
                    0,
                    2 * StoredDirectory.LOOKUP_THREAD_COUNT);
            pool.setRetryFailedOperationsDueToInvalidConnections(true);
        } catch (LDAPException failure) {
            throw new IllegalArgumentException(failure.getMessage(), failure);
        }
    }

    @Override
    public List<Account> findAccounts(String address) throws IOException {
        return searchEntries(address).stream().map(this::createAccount).toList();
    }

    @Override
    public Optional<Account> checkPassword(String userName, String password) throws IOException {
        List<SearchResultEntry> entries = searchEntries(userName).stream()
                .filter(entry -> createAccount(entry).mailbox().equals(userName))
                .toList();
        if (entries.size() != 1) {
            return Optional.empty();
        }
        try (LDAPConnection connection = servers.getConnection()) {
            connection.bind(entries.getFirst().getDN(), password);
            return Optional.of(createAccount(entries.getFirst()));
        } catch (LDAPException failure) {
            if (failure.getResultCode().equals(ResultCode.INVALID_CREDENTIALS)) {
                return Optional.empty();
            }
            throw new IOException("LDAP bind failed with resultCode=" + failure.getResultCode(), failure);
        }
    }

    @Override
    public void close() {
        pool.close();
    }

    private static ServerSet createServer(LDAPURL url) {
        boolean usesTls = url.getScheme().equals("ldaps");
        if (!url.hostProvided() || !(usesTls || url.getHost().matches("localhost|127(\\.[0-9]+){3}|::1"))) {
            throw new IllegalArgumentException(
                    "url=%s must be ldaps://HOST, or ldap:// with a loopback host".formatted(url));
        }
        LDAPConnectionOptions connectionOptions = new LDAPConnectionOptions();
        connectionOptions.setUseSynchronousMode(true);
        connectionOptions.setConnectTimeoutMillis(TIMEOUT_MILLIS);
        connectionOptions.setResponseTimeoutMillis(TIMEOUT_MILLIS);
        connectionOptions.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
        return new SingleServerSet(
                url.getHost(),
                url.getPort(),
                usesTls ? SSLSocketFactory.getDefault() : SocketFactory.getDefault(),
                connectionOptions);
    }

    private List<SearchResultEntry> searchEntries(String address) throws IOException {
        long startNanos = System.nanoTime();
        if (startNanos - retryNanos < 0) {
            throw new IOException("a recent LDAP search timed out");
        }
        try {
            SearchRequest request = new SearchRequest(
                    options.baseName(),
                    SearchScope.SUB,
                    options.filter().replace("%s", Filter.encodeValue(address)),
                    options.mailboxAttribute(),
                    options.quotaAttribute());
            request.setSizeLimit(UserIndex.MAX_ALIAS_MAILBOX_COUNT);
            return pool.search(request).getSearchEntries();
        } catch (LDAPException failure) {
            if (System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
                retryNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
            }
            throw new IOException("LDAP search failed with resultCode=" + failure.getResultCode(), failure);
        }
    }

    private Account createAccount(SearchResultEntry entry) {
        // The values of an attribute have no order, so several of them would not name one mailbox reliably.
        String[] mailboxes = entry.getAttributeValues(options.mailboxAttribute());
        if (mailboxes == null || mailboxes.length != 1) {
            throw new IllegalArgumentException("the LDAP entry %s needs exactly one value of mailboxAttribute=%s"
                    .formatted(entry.getDN(), options.mailboxAttribute()));
        }
        return new Account(
                Addresses.normalizeAddress(mailboxes[0]),
                ByteSizes.parseSize(
                        Objects.requireNonNullElse(entry.getAttributeValue(options.quotaAttribute()), "0")));
    }
}

package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.BindRequest;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPConnectionPool;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPInterface;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.PostConnectProcessor;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SingleServerSet;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Equivalent LDAP servers. An operation that fails on one runs on the next, which is then used until it fails or an
 * earlier one answers a probe. A server that lacks known changes counts as failed. The library's own failover covers
 * only the TCP connection. Thread-safe.
 */
final class LdapServers implements AutoCloseable {
    interface Operation<T> {
        T runOperation(LDAPConnectionPool pool) throws LDAPException;
    }

    /** The servers that ran an operation. Unless {@code isCurrent}, the result may lack entries and members. */
    record Source(LdapServers servers, boolean isCurrent) {}

    private record Answer<T>(T result, boolean isCurrent) {}

    private record Judgment(LdapFreshness.Verdict verdict, long startNanos, int connectionCount) {}

    private final class Server implements PostConnectProcessor {
        final LDAPURL url;
        final LDAPConnectionPool pool;
        /** After a timeout, the server is skipped until this time, so that queued lookups do not each wait for it. */
        volatile long retryNanos = System.nanoTime();

        volatile boolean hasBeenUsed;

        /** A restart closes the connections, and may come with another database. */
        private final AtomicInteger connectionCount = new AtomicInteger();

        private volatile @Nullable Judgment judgment;

        Server(LDAPURL url, BindRequest bindRequest) throws LDAPException {
            this.url = url;
            pool = new LDAPConnectionPool(
                    createServerSet(url), bindRequest, 0, 2 * StoredDirectory.LOOKUP_THREAD_COUNT, this);
            pool.setRetryFailedOperationsDueToInvalidConnections(true);
        }

        @Override
        public void processPreAuthenticatedConnection(LDAPConnection connection) {}

        @Override
        public void processPostAuthenticatedConnection(LDAPConnection connection) {
            connectionCount.incrementAndGet();
        }

        private void tryCheckFreshness() {
            try {
                checkFreshness();
            } catch (LDAPException failure) {
                LOGGER.debug("The check of url={} failed with resultCode={}", url, failure.getResultCode());
            }
        }

        /** Returns whether the server is known to be current, and throws if it is behind. */
        boolean checkFreshness() throws LDAPException {
            Judgment last = judgment;
            if (last == null
                    || last.connectionCount() != connectionCount.get()
                    || System.nanoTime() - last.startNanos() > JUDGMENT_VALIDITY_NANOS) {
                long startNanos = System.nanoTime();
                int count = connectionCount.get();
                ChangeNumbers required = freshness.getRequiredChanges();
                ChangeNumbers changes = readChangeNumbers(pool);
                if (changes.isEmpty() && this == servers.getFirst() && !hasReadReplicas) {
                    servers.stream().skip(1).forEach(Server::tryCheckFreshness);
                    hasReadReplicas = true;
                }
                last = new Judgment(freshness.judgeServer(url.toString(), changes, required), startNanos, count);
                judgment = last;
            }
            if (last.verdict() == LdapFreshness.Verdict.BEHIND) {
                throw new LDAPException(
                        ResultCode.UNAVAILABLE,
                        "it lacks changes that the directory had; if they are gone for good, run `directory accept-servers`");
            }
            return last.verdict() == LdapFreshness.Verdict.CURRENT;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(LdapServers.class);
    private static final String CHANGE_NUMBER_ATTRIBUTE = "contextCSN";
    private static final int TIMEOUT_MILLIS = 3000;
    private static final long JUDGMENT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Servers report a locked, disabled or expired account with any of these. */
    private static final Set<ResultCode> LOGIN_REFUSALS = Set.of(
            ResultCode.INVALID_CREDENTIALS,
            ResultCode.CONSTRAINT_VIOLATION,
            ResultCode.INAPPROPRIATE_AUTHENTICATION,
            ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
            ResultCode.UNWILLING_TO_PERFORM);

    private final List<Server> servers = new ArrayList<>();
    private final String baseName;
    private final LdapFreshness freshness;
    private volatile int preferredIndex;

    /** Only the replicas show whether a first server without a contextCSN should have one. Later, the probes do. */
    private volatile boolean hasReadReplicas;

    private volatile long lastFailureNanos = System.nanoTime();

    LdapServers(List<String> urls, BindRequest bindRequest, String baseName, LdapFreshness.SharedValue sharedValue)
            throws LDAPException {
        this.baseName = baseName;
        for (String url : urls) {
            servers.add(new Server(new LDAPURL(url), bindRequest));
        }
        freshness = new LdapFreshness(servers.getFirst().url.toString(), sharedValue);
    }

    boolean containsServer(LDAPURL url) {
        return servers.stream()
                .anyMatch(server -> server.url.getHost().equalsIgnoreCase(url.getHost())
                        && (server.url.getPort() == url.getPort() || !url.portProvided()));
    }

    /**
     * Tries {@code alternatives} in the order of their last failures, oldest first, and returns the one that answered.
     */
    static Source runOnAny(List<LdapServers> alternatives, Operation<?> operation) throws IOException {
        List<LdapServers> remaining = new ArrayList<>(alternatives);
        while (true) {
            LdapServers candidate =
                    Collections.min(remaining, Comparator.comparingLong(servers -> servers.lastFailureNanos));
            remaining.remove(candidate);
            try {
                return new Source(
                        candidate, candidate.runOnFirstAvailable(operation).isCurrent());
            } catch (IOException failure) {
                if (remaining.isEmpty()) {
                    throw failure;
                }
            }
        }
    }

    <T> T runOperation(Operation<T> operation) throws IOException {
        return runOnFirstAvailable(operation).result();
    }

    private <T> Answer<T> runOnFirstAvailable(Operation<T> operation) throws IOException {
        List<String> failures = new ArrayList<>();
        int firstIndex = preferredIndex;
        for (int offset = 0; offset < servers.size(); offset++) {
            int index = (firstIndex + offset) % servers.size();
            Server server = servers.get(index);
            long startNanos = System.nanoTime();
            if (startNanos - server.retryNanos < 0) {
                failures.add("url=%s timed out recently".formatted(server.url));
                continue;
            }
            try {
                boolean wasCurrent = server.checkFreshness();
                T result = operation.runOperation(server.pool);
                boolean isCurrent = server.checkFreshness() && wasCurrent;
                server.hasBeenUsed = true;
                if (offset > 0 && preferredIndex != index) {
                    preferredIndex = index;
                    LOGGER.warn("Switched to the LDAP server url={}: {}", server.url, failures);
                }
                return new Answer<>(result, isCurrent);
            } catch (LDAPException failure) {
                if (System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
                    server.retryNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
                }
                failures.add("url=%s failed with resultCode=%s: %s"
                        .formatted(server.url, failure.getResultCode(), failure.getMessage()));
                if (offset == 0) {
                    freshness.requireNewestChanges();
                    servers.stream().filter(other -> other != server).forEach(other -> other.judgment = null);
                }
            }
        }
        lastFailureNanos = System.nanoTime();
        throw new IOException("no LDAP server answered: " + failures);
    }

    /**
     * Records the changes of all servers, and returns to the first one that is not behind and answers {@code request}.
     * Blocks.
     */
    void probeServers(SearchRequest request) {
        freshness.requireNewestChanges();
        for (int index = 0; index < servers.size(); index++) {
            Server server = servers.get(index);
            try {
                server.judgment = null;
                server.checkFreshness();
                if (index < preferredIndex && !mayBeRefilling(server)) {
                    server.pool.search(request);
                    preferredIndex = index;
                    LOGGER.info("Returned to the LDAP server url={}", server.url);
                }
            } catch (LDAPException failure) {
                LOGGER.debug("The probe of url={} failed with resultCode={}", server.url, failure.getResultCode());
            }
        }
        freshness.shareChanges(preferredIndex == 0);
    }

    /** A server without a contextCSN that has never been used may be new, rather than hide the attribute. */
    private boolean mayBeRefilling(Server server) throws LDAPException {
        return !server.hasBeenUsed
                && readChangeNumbers(server.pool).isEmpty()
                && !readChangeNumbers(servers.get(preferredIndex).pool).isEmpty();
    }

    /** Trusts the server that answers first, from the one in use, with the content that it has now. Blocks. */
    void acceptServers() {
        for (int offset = 0; offset < servers.size(); offset++) {
            Server server = servers.get((preferredIndex + offset) % servers.size());
            try {
                freshness.acceptServer(server.url.toString(), readChangeNumbers(server.pool));
                servers.forEach(other -> other.judgment = null);
                return;
            } catch (LDAPException failure) {
                LOGGER.debug("The read of url={} failed with resultCode={}", server.url, failure.getResultCode());
            }
        }
        throw new UnavailableException("no LDAP server answers among urls="
                + servers.stream().map(server -> server.url).toList());
    }

    /**
     * Returns the contextCSN at or above {@code baseName}. It is empty until OpenLDAP's first refresh ends, and for
     * servers without one.
     */
    private ChangeNumbers readChangeNumbers(LDAPInterface server) throws LDAPException {
        try {
            for (DN name = new DN(baseName); name != null; name = name.getParent()) {
                Entry entry = server.getEntry(name.toString(), CHANGE_NUMBER_ATTRIBUTE);
                if (entry != null && entry.hasAttribute(CHANGE_NUMBER_ATTRIBUTE)) {
                    return ChangeNumbers.parseValues(LdapEntries.listValues(entry, CHANGE_NUMBER_ATTRIBUTE));
                }
            }
        } catch (LDAPException failure) {
            // A server may refuse to read the entries above baseName, or refer them to another server.
            if (failure.getResultCode().isClientSideResultCode()) {
                throw failure;
            }
        }
        return ChangeNumbers.NONE;
    }

    boolean checkPassword(String entryName, String password) throws IOException {
        return runOperation(pool -> {
            try (LDAPConnection connection = pool.getServerSet().getConnection()) {
                connection.bind(entryName, password);
                return true;
            } catch (LDAPException failure) {
                if (LOGIN_REFUSALS.contains(failure.getResultCode())) {
                    return false;
                }
                throw failure;
            }
        });
    }

    @Override
    public void close() {
        servers.forEach(server -> server.pool.close());
    }

    private static SingleServerSet createServerSet(LDAPURL url) {
        boolean usesTls = url.getScheme().equals("ldaps");
        if (!url.hostProvided() || !(usesTls || url.getHost().matches("localhost|127(\\.[0-9]+){3}|::1"))) {
            throw new IllegalArgumentException(
                    "url=%s must be ldaps://HOST, or ldap:// with a loopback host".formatted(url));
        }
        LDAPConnectionOptions options = new LDAPConnectionOptions();
        options.setUseSynchronousMode(true);
        options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
        options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
        options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
        return new SingleServerSet(
                url.getHost(),
                url.getPort(),
                new TimeoutSocketFactory(usesTls ? SSLSocketFactory.getDefault() : SocketFactory.getDefault()),
                options);
    }

    /** The library's timeouts do not cover the TLS handshake. */
    private static final class TimeoutSocketFactory extends SocketFactory {
        private final SocketFactory delegate;

        TimeoutSocketFactory(SocketFactory delegate) {
            this.delegate = delegate;
        }

        @Override
        public Socket createSocket() throws IOException {
            return setTimeout(delegate.createSocket());
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return setTimeout(delegate.createSocket(host, port));
        }

        @Override
        public Socket createSocket(InetAddress host, int port) throws IOException {
            return setTimeout(delegate.createSocket(host, port));
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
            return setTimeout(delegate.createSocket(host, port, localHost, localPort));
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
                throws IOException {
            return setTimeout(delegate.createSocket(host, port, localHost, localPort));
        }

        private static Socket setTimeout(Socket socket) throws IOException {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            return socket;
        }
    }
}

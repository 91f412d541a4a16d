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
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Equivalent LDAP servers. An operation that fails on one runs on the next, which is then used until it fails or an
 * earlier one answers a probe. The library's own failover covers only the TCP connection. Thread-safe.
 */
final class LdapServers implements AutoCloseable {
    interface Operation<T> {
        T runOperation(LDAPConnectionPool pool) throws LDAPException;
    }

    private static final class Server {
        final LDAPURL url;
        final LDAPConnectionPool pool;
        /** After a timeout, the server is skipped until this time, so that queued lookups do not each wait for it. */
        volatile long retryNanos = System.nanoTime();

        Server(LDAPURL url, LDAPConnectionPool pool) {
            this.url = url;
            this.pool = pool;
        }
    }

    /**
     * Rejects a new connection to a server that refills an empty database. Such a server has no contextCSN, and its
     * restart has closed the earlier connections.
     */
    private final class RefillCheck implements PostConnectProcessor {
        private final LDAPURL url;
        private final BindRequest bindRequest;
        private final String baseName;
        /** Whether this server has shown a contextCSN. One that never has may be hiding it from {@code bindRequest}. */
        private volatile boolean isChangeNumberExpected;

        RefillCheck(LDAPURL url, BindRequest bindRequest, String baseName) {
            this.url = url;
            this.bindRequest = bindRequest;
            this.baseName = baseName;
        }

        @Override
        public void processPreAuthenticatedConnection(LDAPConnection connection) {}

        @Override
        public void processPostAuthenticatedConnection(LDAPConnection connection) throws LDAPException {
            if (hasChangeNumber(connection)) {
                isChangeNumberExpected = true;
                return;
            }
            boolean isRefilling = isChangeNumberExpected
                    && servers.stream()
                            .filter(server -> !server.url.equals(url))
                            .anyMatch(this::probeChangeNumber);
            isChangeNumberExpected = isRefilling;
            if (isRefilling) {
                throw new LDAPException(ResultCode.UNAVAILABLE, "url=%s has no contextCSN".formatted(url));
            }
        }

        /** True if {@code server} does not answer. Does not use its pool, whose check would call this server again. */
        private boolean probeChangeNumber(Server server) {
            try (LDAPConnection connection = server.pool.getServerSet().getConnection()) {
                if (bindRequest != null) {
                    connection.bind(bindRequest.duplicate());
                }
                return hasChangeNumber(connection);
            } catch (LDAPException _) {
                return true;
            }
        }

        private boolean hasChangeNumber(LDAPConnection connection) throws LDAPException {
            try {
                return !readChangeNumber(connection, baseName).isEmpty();
            } catch (LDAPException failure) {
                if (failure.getResultCode().isClientSideResultCode()) {
                    throw failure;
                }
                // A server may refuse to read the entries above baseName.
                return false;
            }
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(LdapServers.class);
    private static final String CHANGE_NUMBER_ATTRIBUTE = "contextCSN";
    private static final int TIMEOUT_MILLIS = 3000;
    /** Servers report a locked, disabled or expired account with any of these. */
    private static final Set<ResultCode> LOGIN_REFUSALS = Set.of(
            ResultCode.INVALID_CREDENTIALS,
            ResultCode.CONSTRAINT_VIOLATION,
            ResultCode.INAPPROPRIATE_AUTHENTICATION,
            ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
            ResultCode.UNWILLING_TO_PERFORM);

    private final List<Server> servers = new ArrayList<>();
    private volatile int preferredIndex;
    private volatile long lastFailureNanos = System.nanoTime();

    LdapServers(List<String> urls, BindRequest bindRequest, String baseName) throws LDAPException {
        for (String text : urls) {
            LDAPURL url = new LDAPURL(text);
            LDAPConnectionPool pool = new LDAPConnectionPool(
                    createServerSet(url),
                    bindRequest,
                    0,
                    2 * StoredDirectory.LOOKUP_THREAD_COUNT,
                    urls.size() > 1 ? new RefillCheck(url, bindRequest, baseName) : null);
            pool.setRetryFailedOperationsDueToInvalidConnections(true);
            servers.add(new Server(url, pool));
        }
    }

    boolean containsServer(LDAPURL url) {
        return servers.stream()
                .anyMatch(server -> server.url.getHost().equalsIgnoreCase(url.getHost())
                        && (server.url.getPort() == url.getPort() || !url.portProvided()));
    }

    /**
     * Tries {@code alternatives} in the order of their last failures, oldest first, and returns the one that answered.
     */
    static LdapServers runOnAny(List<LdapServers> alternatives, Operation<?> operation) throws IOException {
        List<LdapServers> remaining = new ArrayList<>(alternatives);
        while (true) {
            LdapServers candidate =
                    Collections.min(remaining, Comparator.comparingLong(servers -> servers.lastFailureNanos));
            remaining.remove(candidate);
            try {
                candidate.runOperation(operation);
                return candidate;
            } catch (IOException failure) {
                if (remaining.isEmpty()) {
                    throw failure;
                }
            }
        }
    }

    <T> T runOperation(Operation<T> operation) throws IOException {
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
                T result = operation.runOperation(server.pool);
                if (offset > 0 && preferredIndex != index) {
                    preferredIndex = index;
                    LOGGER.warn("Switched to the LDAP server url={}: {}", server.url, failures);
                }
                return result;
            } catch (LDAPException failure) {
                if (System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
                    server.retryNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
                }
                failures.add("url=%s failed with resultCode=%s".formatted(server.url, failure.getResultCode()));
            }
        }
        lastFailureNanos = System.nanoTime();
        throw new IOException("no LDAP server answered: " + failures);
    }

    /**
     * Returns to the first server that answers {@code request} and is not known to be behind, because a later one may
     * be a replica that lags. Blocks.
     */
    void probeEarlierServers(SearchRequest request) {
        for (int index = 0; index < preferredIndex; index++) {
            Server server = servers.get(index);
            try {
                server.pool.search(request);
                String currentChangeNumber = readChangeNumber(servers.get(preferredIndex).pool, request.getBaseDN());
                if (readChangeNumber(server.pool, request.getBaseDN()).compareTo(currentChangeNumber) < 0) {
                    continue;
                }
                preferredIndex = index;
                LOGGER.info("Returned to the LDAP server url={}", server.url);
            } catch (LDAPException failure) {
                LOGGER.debug("The probe of url={} failed with resultCode={}", server.url, failure.getResultCode());
            }
        }
    }

    /**
     * Returns the newest contextCSN at or above {@code baseName}. It is empty until OpenLDAP's first refresh ends, and
     * for servers without one.
     */
    private static String readChangeNumber(LDAPInterface server, String baseName) throws LDAPException {
        try {
            for (DN name = new DN(baseName); name != null; name = name.getParent()) {
                Entry entry = server.getEntry(name.toString(), CHANGE_NUMBER_ATTRIBUTE);
                if (entry != null && entry.hasAttribute(CHANGE_NUMBER_ATTRIBUTE)) {
                    return Collections.max(LdapLookup.listValues(entry, CHANGE_NUMBER_ATTRIBUTE));
                }
            }
        } catch (LDAPException failure) {
            // A server may refer a name above its suffix to another server.
            if (!failure.getResultCode().equals(ResultCode.REFERRAL)) {
                throw failure;
            }
        }
        return "";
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

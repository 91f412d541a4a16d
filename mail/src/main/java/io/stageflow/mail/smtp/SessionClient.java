package io.stageflow.mail.smtp;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.sender.SenderAdmission;
import java.net.InetAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Whose mail a connection carries, and under which admission. Owned by the connection's event loop. */
final class SessionClient {
    static final String RELAY_EXTENSIONS = "\r\n250-XCLIENT " + String.join(" ", ClientAttributes.XCLIENT_NAMES)
            + "\r\n250-XFORWARD " + String.join(" ", ClientAttributes.XFORWARD_NAMES);

    private final SessionContext context;
    private final boolean hasTrustedPeer;
    private InetAddress address;
    private SenderAdmission.Permit permit;
    /** From XCLIENT, for the rest of the connection. */
    private @Nullable ClientAttributes proxyClient;
    /** From XFORWARD, for the next transaction. */
    private ClientAttributes relayClient = ClientAttributes.NONE;

    SessionClient(SessionContext context, InetAddress address, SenderAdmission.Permit permit) {
        this.context = context;
        this.address = address;
        this.permit = permit;
        this.hasTrustedPeer = isTrustedRelay();
    }

    InetAddress getAddress() {
        return address;
    }

    SenderAdmission.Permit getPermit() {
        return permit;
    }

    /** Whether a trusted relay has opened the connection. */
    boolean hasTrustedPeer() {
        return hasTrustedPeer;
    }

    /** XCLIENT with another address ends the trust, because the proxy then passes on what that client sends. */
    boolean isTrustedRelay() {
        IpRange range = IpRange.fromAddress(address);
        return IpRange.isInAnyRange(context.settings().trustedRelays(), range.high(), range.low());
    }

    /** Applies XCLIENT, and admits the address that it names. Returns the reply if that client is refused. */
    @Nullable
    Reply applyOverride(ClientAttributes attributes) {
        proxyClient = proxyClient == null ? attributes : proxyClient.overrideWith(attributes);
        InetAddress nextAddress = attributes.address();
        if (nextAddress == null) {
            return null;
        }
        address = nextAddress;
        IpRange range = IpRange.fromAddress(nextAddress);
        SenderAdmission.Decision decision = context.admission().admitConnection(range.high(), range.low());
        if (!(decision instanceof SenderAdmission.Permit nextPermit)) {
            return decision == SenderAdmission.Refusal.BLOCKED ? Reply.SENDER_BLOCKED : Reply.CONNECTION_REFUSED;
        }
        permit.releaseConnection();
        permit = nextPermit;
        return null;
    }

    void addRelayClient(ClientAttributes attributes) {
        relayClient = relayClient.overrideWith(attributes);
    }

    void clearRelayClient() {
        relayClient = ClientAttributes.NONE;
    }

    /** Returns null unless the next message comes from a trusted relay itself. */
    @Nullable
    ClientAttributes findRelayClient() {
        return hasTrustedPeer && proxyClient == null ? relayClient : null;
    }

    TraceHeaders.Client describeClient(String heloName, String protocol) {
        return new TraceHeaders.Client(
                address,
                proxyClient == null ? heloName : Objects.requireNonNullElse(proxyClient.heloName(), heloName),
                protocol);
    }
}

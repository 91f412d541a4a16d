package io.stageflow.mail.forward;

import java.net.InetSocketAddress;

/** The server that takes all outbound mail. {@code userName} is empty if it needs no login. */
public record Smarthost(InetSocketAddress address, Tls tls, String userName, String password, String heloName) {
    /** With TLS, the JVM must trust the certificate, and it must have the name of {@code address}. */
    public enum Tls {
        NONE,
        STARTTLS,
        IMPLICIT
    }

    @Override
    public String toString() {
        return address.getHostString() + ":" + address.getPort();
    }
}

package io.stageflow.mail;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Assumptions;

/** Runs Postfix in one directory. It uses no DNS, and discards mail for other domains. */
public final class TestPostfix {
    private TestPostfix() {}

    /** {@code settings} are further lines of main.cf. */
    public static TestProcess startServer(Path directory, InetSocketAddress address, String settings)
            throws IOException {
        Assumptions.assumeTrue(System.getProperty("user.name").equals("root"), "Postfix starts only as root");
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.createDirectory(directory.resolve("queue"));
        Path configuration = Files.createDirectory(directory.resolve("conf"));
        Files.writeString(configuration.resolve("main.cf"), """
                compatibility_level = 3.6
                queue_directory = %1$s/queue
                data_directory = %1$s/data
                maillog_file = %1$s/mail.log
                maillog_file_prefixes = %1$s
                myhostname = mx.own.test
                mydestination =
                alias_maps =
                inet_protocols = ipv4
                smtp_dns_support_level = disabled
                lmtp_dns_support_level = disabled
                smtpd_peername_lookup = no
                default_transport = discard
                """.formatted(directory) + settings);
        Files.writeString(configuration.resolve("master.cf"), """
                127.0.0.1:%d inet n - n - - smtpd
                cleanup unix n - n - 0 cleanup
                qmgr unix n - n 300 1 qmgr
                rewrite unix - - n - - trivial-rewrite
                bounce unix - - n - 0 bounce
                defer unix - - n - 0 bounce
                trace unix - - n - 0 bounce
                proxymap unix - - n - - proxymap
                smtp unix - - n - - smtp
                lmtp unix - - n - - lmtp
                discard unix - - n - - discard
                tlsmgr unix - - n 1000? 1 tlsmgr
                anvil unix - - n - 1 anvil
                scache unix - - n - 1 scache
                postlog unix-dgram n - n - 1 postlogd
                """.formatted(address.getPort()));
        return TestProcess.startServer(
                directory, address, "/usr/sbin/postfix", "-c", configuration.toString(), "start-fg");
    }
}

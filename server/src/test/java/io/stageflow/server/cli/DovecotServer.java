package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.stageflow.server.tls.Certificates;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Debian's Dovecot on loopback, with compressed mdbox stores, a public namespace and the master user {@code admin}. */
final class DovecotServer implements AutoCloseable {
    static final Path PROGRAM = Path.of("/usr/sbin/dovecot");
    static final String PASSWORD = "pässword of users";
    /** The only user whose store is a Maildir. */
    static final String MAILDIR_LOGIN = "ivan";

    static final String MASTER_PASSWORD = "master-secret";

    final int port = Ports.findFreePort();
    final int tlsPort = Ports.findFreePort();
    final Path certificateFile;
    private final Path directory;
    private final Process process;

    DovecotServer(Path directory) throws IOException, InterruptedException {
        this.directory = Files.createDirectories(directory);
        certificateFile = directory.resolve("server.pem");
        Certificates.createLoopbackCertificate(certificateFile, directory.resolve("server.key"));
        Files.writeString(directory.resolve("masters"), "admin:{PLAIN}" + MASTER_PASSWORD + "\n");
        // Dovecot accesses mail only as an unprivileged user.
        boolean isRoot = new UnixSystem().getUid() == 0;
        String user = isRoot ? "nobody" : System.getProperty("user.name");
        String group = isRoot
                ? "nogroup"
                : Files.getAttribute(directory, "posix:group").toString();
        directory.resolve("..").toFile().setExecutable(true, false);
        Files.createDirectory(directory.resolve("mail")).toFile().setWritable(true, false);
        Path configuration = Files.writeString(
                directory.resolve("dovecot.conf"), """
                base_dir = %1$s/run
                state_dir = %1$s/state
                log_path = %1$s/dovecot.log
                protocols = imap
                listen = 127.0.0.1, 127.0.0.2
                ssl_cert = <%1$s/server.pem
                ssl_key = <%1$s/server.key
                default_login_user = %2$s
                default_internal_user = %2$s
                default_internal_group = %3$s
                first_valid_uid = 1
                auth_failure_delay = 0
                mail_location = mdbox:~/store
                mail_plugins = zlib
                mail_fsync = never
                import_environment = TZ=Asia/Kolkata
                plugin {
                  zlib_save = gz
                }
                passdb {
                  driver = passwd-file
                  master = yes
                  args = %1$s/masters
                }
                passdb {
                  driver = passwd-file
                  args = %1$s/users
                }
                userdb {
                  driver = static
                  args = uid=%2$s gid=%3$s home=%1$s/mail/%%u
                }
                namespace inbox {
                  inbox = yes
                  separator = .
                  mailbox "Sent Items" {
                    special_use = \\Sent
                  }
                }
                namespace public {
                  type = public
                  prefix = Public.
                  separator = .
                  location = mdbox:%1$s/mail/public
                  subscriptions = no
                }
                service anvil {
                  chroot =
                  unix_listener anvil-auth-penalty {
                    mode = 0
                  }
                }
                service imap-login {
                  chroot =
                  inet_listener imap {
                    port = %4$d
                  }
                  inet_listener imaps {
                    port = %5$d
                  }
                }
                """.formatted(directory, user, group, port, tlsPort));
        Files.write(
                directory.resolve("users"),
                Stream.of("alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi", MAILDIR_LOGIN)
                        .map(login -> login + ":{PLAIN}" + PASSWORD
                                + (login.equals(MAILDIR_LOGIN)
                                        ? "::::::userdb_mail=maildir:~/store userdb_zlib_save="
                                        : ""))
                        .toList());
        Path outputFile = directory.resolve("output.log");
        process = new ProcessBuilder(PROGRAM.toString(), "-F", "-c", configuration.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        while (!isListening()) {
            assertThat(process.isAlive()).as(Files.readString(outputFile)).isTrue();
            Thread.sleep(20);
        }
    }

    private boolean isListening() throws IOException {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    Path getStore(String login) {
        return directory.resolve("mail/" + login + "/store");
    }

    List<String> runImap(String login, String... commands) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return ImapScript.runCommands(
                    socket.getInputStream(),
                    socket.getOutputStream(),
                    Stream.concat(Stream.of("LOGIN %s \"%s\"".formatted(login, PASSWORD)), Stream.of(commands))
                            .toList());
        }
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}

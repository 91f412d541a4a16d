package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.application.MigrationRoutes;
import io.stageflow.mail.imapsource.ImapAccount;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of {@code mailbox import} for an IMAP server. No error message repeats a password. */
final class ImapSourceOptions {
    static final class VirtualFoldersConverter implements ITypeConverter<ImportOptions.VirtualFolders> {
        @Override
        public ImportOptions.VirtualFolders convert(String text) throws Exception {
            return Settings.createEnumParser(ImportOptions.VirtualFolders.class).parseValue(text);
        }
    }

    @Option(
            names = "--from",
            required = true,
            paramLabel = "URL",
            description =
                    "imaps://HOST[:PORT], or imap://HOST[:PORT] for STARTTLS. A node connects to it. Only imap:// on the node's loopback, without --ca-file, is not encrypted.")
    private String url = "";

    @Option(
            names = "--password-file",
            required = true,
            paramLabel = "FILE",
            description =
                    "A file with the password, or - for standard input. With --list and no --master-user, it has one LOGIN PASSWORD per line.")
    private Path passwordFile = Path.of("");

    @Option(
            names = "--master-user",
            paramLabel = "NAME",
            description = "Authenticate as NAME, with each login as the authorization identity of SASL PLAIN.")
    private String masterUser = "";

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "The PEM certificates to trust, instead of the node's Java trust store.")
    private @Nullable Path authorityFile;

    @Option(
            names = "--virtual-folders",
            paramLabel = "refuse|copy|skip",
            converter = VirtualFoldersConverter.class,
            description =
                    "For folders that show messages of other folders, such as Gmail's All Mail. refuse, the default: name them, and change nothing. copy: store their messages again. skip: omit them, with the messages that are in no other folder.")
    ImportOptions.VirtualFolders virtualFolders = ImportOptions.VirtualFolders.REFUSE;

    @Option(
            names = "--drop-invalid-flags",
            description = "Import a message without the flags that cannot be stored. By default its folder fails.")
    boolean dropsInvalidFlags;

    MailboxTransfer.Step createStep(ImportOptions options, boolean hasList) throws IOException {
        try {
            ImapAccount.parseUrl(url);
        } catch (IllegalArgumentException failure) {
            throw new UserError("--from: " + failure.getMessage(), failure);
        }
        String authorities = readAuthorities();
        Function<String, String> getPassword = readPasswords(hasList && masterUser.isEmpty());
        return (client, entry, runId) -> {
            var account =
                    new ImapAccount(url, entry.maildir, masterUser, getPassword.apply(entry.maildir), authorities);
            byte[] request = Json.MAPPER.writeValueAsBytes(
                    new MigrationRoutes.ImapImport(entry.address, runId, options, account));
            return Json.MAPPER.readValue(
                    client.exchangeBytes(MigrationRoutes.IMAP_IMPORT_PATH, request), MigrationRoutes.Result.class);
        };
    }

    /** Fails unless the file has a certificate. */
    private String readAuthorities() throws IOException {
        if (authorityFile == null) {
            return "";
        }
        Certificates.readCertificates(authorityFile);
        return Certificates.readCertificateText(authorityFile);
    }

    private Function<String, String> readPasswords(boolean hasLogins) throws IOException {
        byte[] bytes =
                passwordFile.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(passwordFile);
        List<String> lines = new String(bytes, UTF_8)
                .replaceFirst("^\uFEFF", "")
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
        if (!hasLogins) {
            if (lines.size() != 1) {
                throw new UserError(
                        "--password-file %s: expected one line, found %d".formatted(passwordFile, lines.size()));
            }
            return _ -> lines.getFirst();
        }
        Map<String, String> passwordsByLogin = new HashMap<>();
        for (String line : lines) {
            String[] fields = line.stripLeading().split("\\h+", 2);
            if (fields.length < 2 || passwordsByLogin.put(fields[0], fields[1]) != null) {
                throw new UserError("--password-file %s: expected one LOGIN PASSWORD per login, or pass --master-user"
                        .formatted(passwordFile));
            }
        }
        return login -> {
            String password = passwordsByLogin.get(login);
            if (password == null) {
                throw new UserError("--password-file %s has no login=%s".formatted(passwordFile, login));
            }
            return password;
        };
    }
}

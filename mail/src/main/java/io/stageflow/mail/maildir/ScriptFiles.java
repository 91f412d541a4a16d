package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.SieveScript;
import io.stageflow.mail.sieve.Script;
import io.stageflow.mail.sieve.SieveException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The Sieve scripts in a Maildir, as Dovecot stores them: {@code sieve/NAME.sieve}, and a link to the active one. Only
 * the name of a link's target is read.
 */
record ScriptFiles(Path root, FilterClient client) {
    /** Dovecot's default. In a Maildir it would pass for a folder, so an export writes {@code sieve/active}. */
    static final String DOVECOT_ACTIVE_NAME = ".dovecot.sieve";

    private static final String SUFFIX = ".sieve";

    /** Returns a description of each script that has no file. */
    List<String> exportScripts(boolean deletesObsoleteFiles) throws IOException {
        ScriptSet scripts = client.readScripts();
        Files.deleteIfExists(getActiveLink());
        Set<Path> obsoleteFiles = new HashSet<>(deletesObsoleteFiles ? listFiles() : List.of());
        List<String> errors = new ArrayList<>();
        for (SieveScript script : scripts.getScriptsList()) {
            // A URI has the name's bytes in UTF-8, where a string would use the locale of the process.
            Path file =
                    Path.of(URI.create(Files.createDirectories(getDirectory()).toUri()
                            + HexFormat.of().withPrefix("%").formatHex((script.getName() + SUFFIX).getBytes(UTF_8))));
            obsoleteFiles.remove(getDirectory().resolve(file.getFileName()));
            try {
                Files.write(file, script.getContent().toByteArray());
                if (script.getIsActive()) {
                    Files.createSymbolicLink(getActiveLink(), file.getFileName());
                }
            } catch (FileSystemException failure) {
                errors.add("script=%s has no file: %s".formatted(script.getName(), failure.getReason()));
            }
        }
        for (Path file : obsoleteFiles) {
            Files.delete(file);
        }
        return errors;
    }

    /** Replaces the scripts of the mailbox, unless the Maildir has none or the user has changed them here. */
    void importScripts(boolean canSend, Consumer<String> onWarning, Consumer<String> onError) throws IOException {
        Path link = Files.exists(getActiveLink(), NOFOLLOW_LINKS) ? getActiveLink() : root.resolve(DOVECOT_ACTIVE_NAME);
        Path activeFile = Files.isSymbolicLink(link)
                ? getDirectory().resolve(Files.readSymbolicLink(link).getFileName())
                : link;
        List<Path> files = Stream.concat(listFiles().stream(), Stream.of(activeFile))
                .filter(file -> Files.isRegularFile(file, NOFOLLOW_LINKS) && !Files.isSymbolicLink(file.getParent()))
                .distinct()
                .toList();
        if (Files.isSymbolicLink(link) && !files.contains(activeFile)) {
            onError.accept("path=%s names the active script, but there is no file=%s.".formatted(link, activeFile));
        }
        ScriptSet.Builder scripts = ScriptSet.newBuilder();
        for (Path file : files) {
            String name = file.toUri().getPath().replaceAll("(?s)^.*/|\\.sieve$", "");
            if (Files.size(file) > Script.MAX_SIZE_BYTES || !Filters.isValidScriptName(name)) {
                onError.accept(
                        "file=%s exceeds %d bytes, or has an invalid name.".formatted(file, Script.MAX_SIZE_BYTES));
                continue;
            }
            SieveScript.Builder script =
                    scripts.addScriptsBuilder().setName(name).setContent(ByteString.copyFrom(Files.readAllBytes(file)));
            try {
                if (file.equals(activeFile)) {
                    Script.compileScript(script.getContent().asReadOnlyByteBuffer(), canSend);
                    script.setIsActive(true);
                }
            } catch (SieveException failure) {
                onError.accept("file=%s is not activated: %s".formatted(file, failure.getMessage()));
            }
        }
        if (scripts.getScriptsCount() > 0) {
            replaceScripts(scripts.build(), onWarning, onError);
        }
    }

    private void replaceScripts(ScriptSet scripts, Consumer<String> onWarning, Consumer<String> onError) {
        if (Filters.checkLimits(scripts.getScriptsCount(), Filters.sumSizes(scripts)) != FilterReply.Refusal.NONE) {
            onError.accept("directory=%s has more than %d scripts or %d bytes."
                    .formatted(getDirectory(), Filters.MAX_SCRIPT_COUNT, Filters.MAX_TOTAL_SIZE_BYTES));
            return;
        }
        ScriptSet stored = client.readScripts();
        if (Set.copyOf(stored.getScriptsList()).equals(Set.copyOf(scripts.getScriptsList()))) {
            return;
        }
        try {
            if (client.executeCommand(FilterCommand.newBuilder().setReplaceScripts(scripts))
                            .getRefusal()
                    != FilterReply.Refusal.NONE) {
                onWarning.accept("The user has changed the Sieve scripts here, so they are kept.");
            }
        } catch (MailboxException _) {
            onError.accept("Import the Sieve scripts again once all nodes are upgraded.");
        }
    }

    private List<Path> listFiles() throws IOException {
        if (!Files.isDirectory(getDirectory(), NOFOLLOW_LINKS)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(getDirectory())) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    private Path getDirectory() {
        return root.resolve("sieve");
    }

    private Path getActiveLink() {
        return getDirectory().resolve("active");
    }
}

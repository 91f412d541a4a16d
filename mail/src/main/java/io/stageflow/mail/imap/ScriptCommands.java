package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterReply.Refusal;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.SieveScript;
import io.stageflow.mail.sieve.Script;
import io.stageflow.mail.sieve.SieveException;
import java.io.IOException;
import java.util.Optional;

/** The commands of ManageSieve that need a login. A refusal is an {@link ImapException}. */
record ScriptCommands(ImapConnection connection, FilterClient client, CommandReader reader, boolean canSend) {
    /** All scripts of a mailbox, or one script with its syntax tree. */
    private static final int MEMORY_BYTES = 2 * Filters.MAX_TOTAL_SIZE_BYTES;

    void runCommand(String name) throws IOException {
        connection.reserveCommandMemory(MEMORY_BYTES);
        FilterCommand.Builder command = FilterCommand.newBuilder();
        switch (name) {
            case "LISTSCRIPTS" -> listScripts();
            case "GETSCRIPT" -> {
                ByteString content = readStoredScript(reader.readText(UTF_8)).getContent();
                connection.writeLine("{" + content.size() + "}");
                connection.writeBuffer(content.asReadOnlyByteBuffer());
                connection.writeLine("");
            }
            case "HAVESPACE" -> checkSpace(readNewName(), reader.readNumber());
            case "CHECKSCRIPT" -> checkScript(readContent());
            case "PUTSCRIPT" -> {
                command.getPutScriptBuilder().setName(readNewName()).setContent(readContent());
                checkScript(command.getPutScript().getContent());
            }
            case "SETACTIVE" -> {
                command.setActivateScript(reader.readText(UTF_8));
                if (!command.getActivateScript().isEmpty()) {
                    // An import also stores the scripts that this server cannot run.
                    checkScript(readStoredScript(command.getActivateScript()).getContent());
                }
            }
            case "DELETESCRIPT" -> command.setDeleteScript(reader.readText(UTF_8));
            case "RENAMESCRIPT" ->
                command.getRenameScriptBuilder().setName(reader.readText(UTF_8)).setNewName(readNewName());
            default -> throw ImapException.createNo("The command is unknown");
        }
        if (command.getActionCase() != FilterCommand.ActionCase.ACTION_NOT_SET) {
            reader.expectEnd();
            throwIfRefused(client.executeCommand(command).getRefusal());
        }
    }

    private void listScripts() throws IOException {
        for (SieveScript script : client.readScripts().getScriptsList()) {
            String line = ManageSieveSyntax.formatString(script.getName()) + (script.getIsActive() ? " ACTIVE" : "");
            connection.writeBytes((line + "\r\n").getBytes(UTF_8));
        }
    }

    private SieveScript readStoredScript(String name) {
        Optional<SieveScript> script = Filters.findScript(client.readScripts(), name);
        throwIfRefused(script.isEmpty() ? Refusal.NO_SUCH_SCRIPT : Refusal.NONE);
        return script.orElseThrow();
    }

    private void checkSpace(String name, long sizeBytes) {
        checkSize(sizeBytes);
        ScriptSet scripts = client.readScripts();
        Optional<SieveScript> replaced = Filters.findScript(scripts, name);
        throwIfRefused(Filters.checkLimits(
                scripts.getScriptsCount() + (replaced.isEmpty() ? 1 : 0),
                Filters.sumSizes(scripts)
                        + sizeBytes
                        - replaced.map(script -> script.getContent().size()).orElse(0)));
    }

    private void checkScript(ByteString content) {
        checkSize(content.size());
        try {
            Script.compileScript(content.asReadOnlyByteBuffer(), canSend);
        } catch (SieveException failure) {
            throw ImapException.createNo(String.valueOf(failure.getMessage()));
        }
    }

    private static void checkSize(long sizeBytes) {
        if (sizeBytes > Script.MAX_SIZE_BYTES) {
            throw ImapException.createNo("[QUOTA/MAXSIZE] A script has at most " + Script.MAX_SIZE_BYTES + " bytes");
        }
    }

    private ByteString readContent() throws IOException {
        return ByteString.copyFrom(reader.readString(), ISO_8859_1);
    }

    private String readNewName() throws IOException {
        String name = reader.readText(UTF_8);
        if (!Filters.isValidScriptName(name)) {
            throw ImapException.createNo("A name has 1 to " + Filters.MAX_NAME_LENGTH
                    + " characters of UTF-8, and no slash or control character");
        }
        return name;
    }

    private static void throwIfRefused(Refusal refusal) {
        if (refusal != Refusal.NONE) {
            throw ImapException.createNo(
                    switch (refusal) {
                        case NO_SUCH_SCRIPT -> "[NONEXISTENT] The script does not exist";
                        case SCRIPT_EXISTS -> "[ALREADYEXISTS] A script has this name";
                        case SCRIPT_ACTIVE -> "[ACTIVE] The active script cannot be deleted";
                        case TOO_MANY_SCRIPTS ->
                            "[QUOTA/MAXSCRIPTS] A user has at most " + Filters.MAX_SCRIPT_COUNT + " scripts";
                        case SCRIPTS_TOO_LARGE ->
                            "[QUOTA] All scripts together have at most " + Filters.MAX_TOTAL_SIZE_BYTES + " bytes";
                        default -> "The mailbox answered with refusal=" + refusal;
                    });
        }
    }
}

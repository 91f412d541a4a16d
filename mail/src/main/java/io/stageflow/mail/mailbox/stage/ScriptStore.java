package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterInput;
import io.stageflow.mail.proto.FilterReply.Refusal;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.SieveScript;
import java.util.Locale;

/** The Sieve scripts of a mailbox. The stage stores them without parsing them. */
final class ScriptStore {
    private static final byte[] SCRIPTS_KEY = MailboxLayout.FILTER.createKey(0, 1);
    private static final int MAX_FOLDER_NAME_BYTES = 128 * 1024;

    private ScriptStore() {}

    static ScriptSet readScripts(KeyedView state) {
        return Codec.decodeTrusted(ScriptSet::parseFrom, state.get(SCRIPTS_KEY));
    }

    /** Returns what the filter stage needs of the mailbox. */
    static FilterInput readInput(KeyedView state) {
        FilterInput.Builder input = FilterInput.newBuilder();
        Filters.findActiveScript(readScripts(state)).ifPresent(script -> input.setScript(script.getContent()));
        if (input.getScript().toStringUtf8().toLowerCase(Locale.ROOT).contains("mailboxexists")) {
            long sizeBytes = 0;
            for (FolderEntry folder :
                    CatalogStore.readExcerpt(state, CatalogStore.NameRange.ALL).getFoldersList()) {
                sizeBytes += folder.getName().length();
                if (sizeBytes > MAX_FOLDER_NAME_BYTES) {
                    return input.setLacksFolderNames(true).build();
                }
                input.addFolderNames(folder.getName());
            }
        }
        return input.build();
    }

    static Refusal applyCommand(KeyedState state, FilterCommand command) {
        ScriptSet stored = readScripts(state);
        ScriptSet.Builder changed = stored.toBuilder().setIsEdited(true);
        Refusal refusal = switch (command.getActionCase()) {
            case PUT_SCRIPT -> putScript(changed, command.getPutScript());
            case ACTIVATE_SCRIPT -> activateScript(changed, command.getActivateScript());
            case DELETE_SCRIPT -> deleteScript(changed, command.getDeleteScript());
            case RENAME_SCRIPT -> renameScript(changed, command.getRenameScript());
            default -> {
                changed.clear().mergeFrom(command.getReplaceScripts());
                yield stored.getIsEdited() ? Refusal.SCRIPTS_EDITED : Refusal.NONE;
            }
        };
        if (refusal == Refusal.NONE) {
            refusal = Filters.checkLimits(changed.getScriptsCount(), Filters.sumSizes(changed.build()));
        }
        if (refusal == Refusal.NONE) {
            writeScripts(state, changed.build());
        }
        return refusal;
    }

    static void writeScripts(KeyedState state, ScriptSet scripts) {
        if (scripts.equals(ScriptSet.getDefaultInstance())) {
            state.delete(SCRIPTS_KEY);
        } else {
            state.put(SCRIPTS_KEY, scripts.toByteArray());
        }
        FilterQueue.setHasActiveScript(state, Filters.findActiveScript(scripts).isPresent());
    }

    private static Refusal putScript(ScriptSet.Builder scripts, SieveScript script) {
        int index = findIndex(scripts, script.getName());
        (index < 0 ? scripts.addScriptsBuilder() : scripts.getScriptsBuilder(index))
                .setName(script.getName())
                .setContent(script.getContent());
        return Refusal.NONE;
    }

    private static Refusal activateScript(ScriptSet.Builder scripts, String name) {
        scripts.getScriptsBuilderList()
                .forEach(script -> script.setIsActive(script.getName().equals(name)));
        return name.isEmpty() || findIndex(scripts, name) >= 0 ? Refusal.NONE : Refusal.NO_SUCH_SCRIPT;
    }

    private static Refusal deleteScript(ScriptSet.Builder scripts, String name) {
        int index = findIndex(scripts, name);
        if (index < 0 || scripts.getScripts(index).getIsActive()) {
            return index < 0 ? Refusal.NO_SUCH_SCRIPT : Refusal.SCRIPT_ACTIVE;
        }
        scripts.removeScripts(index);
        return Refusal.NONE;
    }

    private static Refusal renameScript(ScriptSet.Builder scripts, FilterCommand.Rename rename) {
        int index = findIndex(scripts, rename.getName());
        if (index < 0 || findIndex(scripts, rename.getNewName()) >= 0) {
            return index < 0 ? Refusal.NO_SUCH_SCRIPT : Refusal.SCRIPT_EXISTS;
        }
        scripts.getScriptsBuilder(index).setName(rename.getNewName());
        return Refusal.NONE;
    }

    private static int findIndex(ScriptSet.Builder scripts, String name) {
        return scripts.getScriptsList().stream()
                .map(SieveScript::getName)
                .toList()
                .indexOf(name);
    }
}

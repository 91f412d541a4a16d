package io.stageflow.mail.learn;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.learn.LearningRules.Label;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.SpecialUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LearningRulesTest {
    private final LearningRules rules = new LearningRules(LearningRules.DEFAULT_IGNORED_NAMES);

    @ParameterizedTest
    @CsvSource({
        "INBOX, Junk, SPAM",
        "Trash, Junk, SPAM",
        "Junk, INBOX, HAM",
        "Junk, Work/Trashcans, HAM",
        "Junk, Junk, NONE",
        "Junk, Junk/2020, NONE",
        "Junk, INBOX/trash, NONE",
        "Junk, Deleted Items, NONE",
        "INBOX, Work, NONE"
    })
    void labelsMovesOfUsersOnly(String sourceName, String targetName, Label expected) {
        MailboxChange.Builder move = MailboxChange.newBuilder()
                .setKind(MailboxChange.Kind.MOVE)
                .setSource(describeFolder(sourceName))
                .setMessages(describeFolder(targetName));

        assertThat(rules.selectLabel(move.build(), FolderCatalog::getDefaultInstance))
                .isEqualTo(expected);
        assertThat(rules.selectLabel(move.setIsFromImport(true).build(), FolderCatalog::getDefaultInstance))
                .isEqualTo(Label.NONE);
    }

    @Test
    void ignoresTheFolderWithTheTrashAttribute() {
        MailboxChange move = MailboxChange.newBuilder()
                .setSource(describeFolder("Junk"))
                .setMessages(describeFolder("Papierkorb"))
                .build();
        FolderCatalog.Builder catalog = FolderCatalog.newBuilder();
        SpecialUse.Builder use =
                catalog.addSpecialUsesBuilder().setFolderId(move.getMessages().getFolderId());

        use.setAttribute("\\Archive");
        assertThat(rules.selectLabel(move, catalog::build)).isEqualTo(Label.HAM);
        use.setAttribute("\\Trash");
        assertThat(rules.selectLabel(move, catalog::build)).isEqualTo(Label.NONE);
    }

    private static MailboxChange.Messages.Builder describeFolder(String name) {
        return MailboxChange.Messages.newBuilder()
                .setFolderName(name)
                .setFolderId(name.equals(Folders.JUNK.getName()) ? Folders.JUNK.getFolderId() : 9);
    }
}

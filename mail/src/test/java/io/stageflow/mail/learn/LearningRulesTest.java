package io.stageflow.mail.learn;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.learn.LearningRules.Label;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.MailboxChange;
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

        assertThat(rules.selectLabel(move.build())).isEqualTo(expected);
        assertThat(rules.selectLabel(move.setIsFromImport(true).build())).isEqualTo(Label.NONE);
    }

    private static MailboxChange.Messages.Builder describeFolder(String name) {
        return MailboxChange.Messages.newBuilder()
                .setFolderName(name)
                .setFolderId(name.equals(Folders.JUNK.getName()) ? Folders.JUNK.getFolderId() : 9);
    }
}

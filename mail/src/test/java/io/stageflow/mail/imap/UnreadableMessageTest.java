package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.mail.maildir.MaildirExporter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only copy of the second of three messages has a lasting read error. */
class UnreadableMessageTest extends ImapTestBase {

    @BeforeEach
    void deliverMessages() throws Exception {
        List.of("\na", "\nb", "\nc").forEach(fixture::deliverMessage);
        fixture.runtime.setReadFailure(1, new BodyUnreadableException("read error"));
    }

    @Test
    void fetchReturnsTheOtherMessagesAndATemporaryError() throws Exception {
        assertThat(fixture.selectInbox().tryCommand("FETCH 1:3 BODY.PEEK[]"))
                .contains("* 1 FETCH", "* 3 FETCH", "tag NO [UNAVAILABLE]")
                .doesNotContain("* 2 FETCH");
    }

    @Test
    void sortGivesATemporaryErrorInsteadOfAWrongOrder() throws Exception {
        // The mailbox keeps no excerpt of such a header.
        fixture.deliverMessage("Subject: z\n" + "To: recipient@example.test\n".repeat(1000) + "\nd");
        fixture.deliverMessage("Subject: y\n\ne");
        fixture.runtime.setReadFailure(3, new BodyUnreadableException("read error"));

        assertThat(fixture.selectInbox().tryCommand("SORT (SUBJECT) UTF-8 4:5"))
                .contains("tag NO [UNAVAILABLE]")
                .doesNotContain("* SORT");
    }

    @Test
    void exportWritesTheOtherMessagesAndReportsNoLoss(@TempDir Path maildir) {
        MaildirExporter exporter =
                new MaildirExporter(fixture.runtime, ImapFixture.USER, /* deletesObsoleteFiles= */ false, () -> true);

        assertThatThrownBy(() -> exporter.exportMailbox(maildir))
                .hasMessageContaining("1 messages are unreadable")
                .hasMessageNotContaining("lost");
        assertThat(maildir.resolve("cur").toFile().list()).hasSize(2);
    }
}

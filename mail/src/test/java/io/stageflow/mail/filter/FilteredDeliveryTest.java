package io.stageflow.mail.filter;

import static io.stageflow.mail.filter.FilterFixture.USER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.mail.lifecycle.MailboxEraser;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.ScriptSet;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.registry.AccountRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilteredDeliveryTest {
    private final FilterFixture fixture = new FilterFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INBOX         |          | keep; fileinto "inbox";
            INBOX         |          | fileinto "Absent"; fileinto "Missing";
            INBOX A       |          | fileinto :create "A"; fileinto "Absent";
            B&APw-ro/&-   |          | fileinto :create "Büro/&";
            INBOX         |          | fileinto :create "A"; fileinto :create "a//b";
            INBOX         |          | fileinto :create "A"; redirect "${absent}";
            &APw-         |          | fileinto :create "ü"; fileinto "&APw-";
            R&-D-         |          | fileinto :create "R&D-";
            INBOX         |          | syntax error
            Junk          | spam     | keep;
            Junk          | spam     | fileinto "Absent";
            Junk          | spam     | redirect "carl@example.org";
            INBOX         | spam     | if address "from" "bob@example.org" { fileinto "INBOX"; }
            A             | spam     | if header :matches "x-spam-status" "yes*" { fileinto :create "A"; }
            Junk          | virus    | fileinto "INBOX";
            Junk          | fallback | discard;
            INBOX         |          | if mailboxexists "A" { discard; }
            Junk          |          | if mailboxexists ["Junk", "inbox"] { fileinto "Junk"; }
            """)
    void scriptAndVerdictSelectTheFolders(String expectedFolders, String verdict, String commands) {
        fixture.activateScript(commands);
        fixture.deliverMessage(
                fixture.createEnvelope().setHeloName(verdict == null ? "" : verdict), "From: bob@example.org", USER);

        assertThat(String.join(" ", fixture.listLocations())).isEqualTo(expectedFolders);
        assertThat(fixture.countReleases()).isZero();
        assertThat(fixture.runtime.getKeyedClient().listOutputs()).hasSize(1);
        assertThat(fixture.runtime.getKeyedClient().listMarkedKeys(Filters.OUTBOUND_MARK))
                .isEmpty();
    }

    /** Each run on the large message takes about 20 million steps. */
    @Test
    void slowScriptCannotOccupyTheNode() {
        fixture.activateScript("if header :contains \"a\" \"" + "a".repeat(999) + "b\" {} fileinto :create \"A\";");
        String largeHeader = "A: " + "a".repeat(20_000);
        for (int index = 0; index < 50; index++) {
            fixture.deliverMessage(largeHeader);
        }
        int filedCount = fixture.listMessages("A").size();
        assertThat(filedCount).isBetween(10, 30);
        assertThat(fixture.listMessages("INBOX")).hasSize(50 - filedCount);

        fixture.deliverMessage("A: a small field");
        assertThat(fixture.listMessages("A")).hasSize(filedCount + 1);

        // A backlog is filtered at once, but the times at which its messages were received count.
        for (int index = 0; index < 50; index++) {
            fixture.now = fixture.now.plusSeconds(2);
            fixture.deliverMessage(largeHeader);
        }
        assertThat(fixture.listMessages("A")).hasSize(filedCount + 51);
    }

    @Test
    void copiesHaveTheirOwnFlagsAndShareABody() {
        fixture.activateScript(
                "fileinto :create :flags \"\\\\seen $A \\\\Recent b(\" \"A\"; if mailboxexists \"A\" { keep; }");
        fixture.deliverMessage("A: 1");
        fixture.deliverMessage("A: 2");

        int folderId = fixture.client.findFolder("A").orElseThrow().getFolderId();
        StoredMessage message = fixture.listMessages("A").getLast();
        assertThat(message.getFlagMask()).isEqualTo(SystemFlag.SEEN.mask);
        assertThat(Keywords.listKeywords(fixture.client.readState(folderId).getState(), message.getKeywordMask()))
                .containsExactly("$A");
        assertThat(message.getModSequence())
                .isGreaterThan(fixture.listMessages("A").getFirst().getModSequence());
        assertThat(fixture.listMessages("INBOX")).singleElement().satisfies(kept -> {
            assertThat(kept.getFlagMask()).isZero();
            assertThat(kept.getSequence()).isEqualTo(message.getSequence());
        });
        assertThat(Folders.listSubscriptions(fixture.client.readCatalog())).contains("A");
        assertThat(fixture.client.readUsage().join().getSizeBytes()).isEqualTo(3 * message.getSizeBytes());

        fixture.client.deleteFolder("A");
        assertThat(fixture.countReleases()).isEqualTo(1);
        fixture.client.expungeMessages(1, fixture.client.readUids(1), false);
        assertThat(fixture.countReleases()).isEqualTo(2);
    }

    @Test
    void discardReleasesTheBodyAndRetractsTheOutput() {
        fixture.activateScript("discard;");
        fixture.deliverMessage("A: 1");

        assertThat(fixture.listLocations()).isEmpty();
        assertThat(fixture.countReleases()).isEqualTo(1);
        assertThat(fixture.runtime.getKeyedClient().listOutputs()).hasSize(2);
    }

    @Test
    void scriptSeesTheRecipientOfItsMailbox() {
        fixture.activateScript("if envelope :detail :matches \"to\" \"*\" { fileinto :create \"${1}\"; }");
        var envelope = fixture.createEnvelope().setRecipients(0, "all+A@example.test");
        fixture.deliverMessage(envelope, "A: 1", "other", USER);
        fixture.deliverMessage(envelope.addRecipients("ann+B@example.test"), "A: 1", "other", USER);
        fixture.deliverMessage(envelope.addAllRecipientIndexes(List.of(0, 0, 1)), "A: 1", "other", USER, "third");

        assertThat(fixture.listLocations()).containsExactly("A", "A", "B");
        assertThat(fixture.runtime.getKeyedClient().listEmittedItems())
                .allMatch(item -> item.key().equals(USER));
    }

    @Test
    void deactivationKeepsTheOrder() {
        fixture.activateScript("keep;");
        fixture.runtime.setHoldsFeedback(true);
        fixture.deliverMessage("A: 1");
        new FilterClient(fixture.client)
                .executeCommand(FilterCommand.newBuilder().setActivateScript(""));
        fixture.deliverMessage("A: 2");
        assertThat(fixture.listLocations()).isEmpty();

        fixture.runtime.setHoldsFeedback(false);
        fixture.deliverMessage("A: 3");
        assertThat(fixture.listMessages("INBOX"))
                .extracting(StoredMessage::getSequence)
                .containsExactly(1L, 2L, 3L);
        assertThat(fixture.runtime.getKeyedClient().listEmittedItems()).hasSize(2);
    }

    @Test
    void rescanRunsTheScript() {
        fixture.activateScript("if envelope \"from\" \"bob@example.org\" { fileinto :create \"A\"; }");
        fixture.deliverMessage(fixture.createEnvelope().setHeloName("fallback"), "A: 1", USER);
        fixture.client.executeCommand(MailboxCommand.newBuilder()
                .setFolderId(Folders.JUNK.getFolderId())
                .addUids(1)
                .setReplaceVerdict(
                        MailboxCommand.Verdict.newBuilder().setHeaderPrefix(ByteString.copyFromUtf8("A: b\r\n"))));

        assertThat(fixture.listLocations()).containsExactly("A");
        assertThat(fixture.countReleases()).isZero();
    }

    @Test
    void scriptAloneIsDataOfItsUser() {
        AccountRegistry registry = new AccountRegistry(fixture.runtime.getKeyedClient());
        assertThat(registry.hasUserData(USER)).isFalse();
        fixture.activateScript("redirect \"carl@example.org\";");
        assertThat(registry.hasUserData(USER)).isTrue();
    }

    @Test
    void erasureRemovesScriptsAndOutboundMail() {
        fixture.activateScript("redirect \"carl@example.org\"; vacation \"Away\";");
        for (int index = 0; index < 40; index++) {
            fixture.deliverMessage("To: " + USER);
        }
        MailboxEraser eraser =
                new MailboxEraser(new MailboxInventory(null, fixture.runtime.getKeyedClient(), null, null, null));
        assertThat(eraser.eraseNextPart(USER)).isFalse();
        assertThat(eraser.eraseNextPart(USER)).isTrue();

        assertThat(new FilterClient(fixture.client).readScripts()).isEqualTo(ScriptSet.getDefaultInstance());
        assertThat(fixture.countReleases()).isEqualTo(40);
        assertThat(fixture.runtime.getKeyedClient().listMarkedKeys(Filters.OUTBOUND_MARK))
                .isEmpty();
        assertThat(fixture.runtime.getKeyedClient().listMarkedKeys("filter")).isEmpty();
    }
}

package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refusal, a long wait and the end of a session each have a response. */
class SessionEndTest {
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService stoppedTimers = Executors.newScheduledThreadPool(1, _ -> null);

    @AutoClose
    private ImapFixture fixture;

    @BeforeEach
    void openFixture(@TempDir Path directory) throws IOException {
        fixture = new ImapFixture(directory);
    }

    @Test
    void longCommandGetsBadAndKeepsTheSession() throws IOException {
        Client client = fixture.selectInbox();
        String longSet = "100000,".repeat(12_000) + "1";
        assertThat(client.tryCommand("UID MOVE " + longSet + " Junk")).startsWith("tag BAD [TOOBIG]");
        assertThat(client.tryCommand("UID MOVE " + longSet + " {10+}\nx LOGOUT\n"))
                .startsWith("tag BAD [TOOBIG]");
        assertThat(client.tryCommand("SEARCH TEXT {1+}\na UID " + longSet)).startsWith("tag BAD [TOOBIG]");
        assertThat(client.runCommand("NOOP")).isEmpty();
    }

    @Test
    void idleSendsAKeepalive() throws IOException {
        Client client = fixture.selectInbox();
        fixture.requests.interceptQuery(_ -> true, sendRequest -> {
            fixture.clockOffsetNanos.addAndGet(ImapSession.KEEPALIVE_INTERVAL.toNanos());
            return sendRequest.get();
        });
        client.sendLine("tag IDLE");
        assertThat(client.readUntil("* OK")).isEqualTo("+ Idling\n* OK Still idling\n");
    }

    @Test
    void shutdownSendsBye() throws IOException {
        Client client = fixture.selectInbox();
        fixture.server.close();
        assertThat(client.readUntil("*")).startsWith("* BYE [UNAVAILABLE]");
    }

    @Test
    void starvedNodeSendsByeAtTheNextCommandAndAsItsGreeting() throws IOException {
        Client client = fixture.selectInbox();
        fixture.runtime.getSource().setCpuStarved(true);
        client.sendLine("tag NOOP");
        assertThat(client.readUntil("*")).startsWith("* BYE [UNAVAILABLE]");
        assertThat(fixture.openClient().readUntil("*")).startsWith("* BYE [UNAVAILABLE]");

        fixture.runtime.getSource().setCpuStarved(false);
        fixture.selectInbox();
    }

    @Test
    void fullSessionQueueRefusesWithByeAndKeepsOpenSessions() throws IOException {
        Client openSession = fixture.selectInbox();
        PacedQueue sessions = fixture.resources.admission.sessions;
        while (sessions.getRefusalCount() == 0) {
            var _ = sessions.admitRequest(
                    ImapResources.formatAddressOwner(InetAddress.getLoopbackAddress()), stoppedTimers);
        }
        assertThat(fixture.openClient().readUntil("*")).isEqualTo("* BYE " + ImapSession.OVERLOAD_TEXT + "\n");
        openSession.runCommand("NOOP");
    }

    @Test
    void waitingCommandOfAClientThatHasLeftDoesNotRun() throws IOException {
        Client client = fixture.selectInbox();
        PacedQueue commands = fixture.resources.admission.commands;
        while (commands.getWaitingCount() == 0) {
            var _ = commands.admitRequest("other", stoppedTimers);
        }
        client.sendLine("tag CREATE Later");
        client.shutDownOutput();
        assertThat(client.readUntil("tag ")).isEqualTo("tag NO " + ImapSession.OVERLOAD_TEXT + "\n");
    }
}

package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.SenderAdmission;
import io.stageflow.mail.sender.SenderRegistry;
import io.stageflow.mail.sender.WaitingMessages;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One connection after EHLO, without a socket or a thread. */
final class EmbeddedSession implements AutoCloseable {
    static final int MAX_MESSAGE_SIZE_BYTES = 20_000;

    final InMemoryRuntime<Envelope> runtime = SmtpFixture.createRuntime();
    final EmbeddedChannel channel = new EmbeddedChannel();
    final SenderAdmission.Permit permit;
    final SmtpConnection connection;
    String lastReplyLine = "";

    /** The polls of {@link WaitingMessages}. */
    final Queue<Runnable> timers = new ArrayDeque<>();

    EmbeddedSession(UserDirectory directory) {
        this(directory, List.of());
    }

    /** The client's address for admission is {@code ::1}. */
    EmbeddedSession(UserDirectory directory, List<IpRange> trustedRelays) {
        SenderAdmission admission = new SenderAdmission(
                new SenderRegistry(trustedRelays, InstantSource.system()), runtime.getSource(), 100, () -> 0);
        permit = (SenderAdmission.Permit) admission.admitConnection(0, 1);
        SessionContext context = SessionContext.createContext(
                SmtpFixture.createSettings(SmtpFixture.SETTINGS.listenAddress(), MAX_MESSAGE_SIZE_BYTES),
                admission,
                runtime,
                directory,
                new MailEventLog(Path.of("target", "events")),
                () -> null,
                new Metrics());
        connection = new SmtpConnection(
                context,
                channel,
                InetAddress.ofLiteral("192.0.2.7"),
                permit,
                context.source().openSession(),
                new WaitingMessages(context.source(), () -> 0, (_, task) -> timers.add(task)));
        channel.pipeline().addLast(connection);
        assertThat(sendText("EHLO client.test\r\n")).containsExactly(220, 250);
    }

    /** Sends one byte per character in one read, and returns the codes of the replies so far. */
    List<Integer> sendText(String text) {
        if (channel.isOpen()) {
            channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1));
        }
        return readCodes();
    }

    /** Sends {@code text} in reads of {@code readSizeBytes}, and returns the codes of all replies. */
    List<Integer> sendInReads(String text, int readSizeBytes) {
        List<Integer> codes = new ArrayList<>();
        for (int offset = 0; offset < text.length(); offset += readSizeBytes) {
            codes.addAll(sendText(text.substring(offset, Math.min(text.length(), offset + readSizeBytes))));
        }
        return codes;
    }

    List<Integer> readCodes() {
        channel.runPendingTasks();
        StringBuilder replies = new StringBuilder();
        for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
            replies.append(buffer.toString(UTF_8));
            buffer.release();
        }
        replies.toString().lines().forEach(line -> lastReplyLine = line + "\r\n");
        return replies.toString()
                .lines()
                .filter(line -> line.charAt(3) == ' ')
                .map(line -> Integer.parseInt(line, 0, 3, 10))
                .toList();
    }

    List<String> listMessages() {
        return SmtpFixture.listMessages(runtime);
    }

    @Override
    public void close() {
        channel.finishAndReleaseAll();
        assertThat(runtime.getSource().getOpenUploadCount()).isZero();
    }
}

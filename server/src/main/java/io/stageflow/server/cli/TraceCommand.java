package io.stageflow.server.cli;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.mail.application.MessageTrace;
import io.stageflow.mail.events.MailEvent;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trace",
        description = "Show where a message is and what each stage did. Exits with 1 if it is not stored.")
final class TraceCommand implements Callable<Integer> {
    static final class HeaderSelection {
        @Option(
                names = "--recipient",
                required = true,
                paramLabel = "ADDRESS",
                description = "A recipient of a delivered message.")
        String recipient = "";

        @Option(
                names = "--message-id",
                required = true,
                paramLabel = "ID",
                description = "The value of its Message-ID header.")
        String messageId = "";
    }

    static final class Selection {
        @Parameters(
                paramLabel = "QUEUE_ID",
                description = "The id in the SMTP reply \"250 Queued as\", or in the output of `queue`.")
        @Nullable
        MessageId queueId;

        @ArgGroup(exclusive = false)
        HeaderSelection header = new HeaderSelection();
    }

    @Mixin
    private AdminOptions admin = new AdminOptions();

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        MessageTrace[] traces = selection.queueId != null
                ? admin.sendRequest("GET", "/trace", Map.of("queue_id", selection.queueId), MessageTrace[].class)
                : admin.sendRequest(
                        "GET",
                        "/trace/search",
                        Map.of("recipient", selection.header.recipient, "message_id", selection.header.messageId),
                        MessageTrace[].class);
        admin.printResult(traces, () -> Stream.of(traces).forEach(TraceCommand::printTrace));
        if (traces.length == 0) {
            throw new UserError(
                    selection.queueId != null
                            ? "no such message: " + explainAbsence(selection.queueId)
                            : "no such message in that mailbox; `stageflow queue` lists undelivered messages");
        }
        return 0;
    }

    /** The message log keeps a message until it is delivered to all its recipients, and they have expunged it. */
    private String explainAbsence(MessageId queueId) throws IOException, InterruptedException {
        MailEvent[] events =
                admin.sendRequest("GET", "/events/acceptance", Map.of("queue_id", queueId), MailEvent[].class);
        if (events.length == 0) {
            return "it was never accepted, or all its recipients have expunged it";
        }
        return "it was accepted at %s from [%s], <%s> to %s, and is no longer stored, as after their expunges (%s)"
                .formatted(
                        Instant.ofEpochMilli(events[0].epochMillis()),
                        events[0].client(),
                        events[0].sender(),
                        events[0].recipients(),
                        events[0].result())
                .replaceAll("\\p{C}", "?");
    }

    private static void printTrace(MessageTrace trace) {
        MessageTrace.Receipt receipt = trace.receipt();
        printLine("message", trace.queueId());
        printLine(
                "receive",
                "node " + trace.receivingNodeId()
                        + (receipt == null
                                ? ", by IMAP APPEND or import"
                                : " at %s from %s [%s], %d bytes, <%s> to %s"
                                        .formatted(
                                                receipt.time(),
                                                receipt.heloName(),
                                                receipt.clientAddress(),
                                                receipt.sizeBytes(),
                                                receipt.sender(),
                                                receipt.recipients())));
        printLine(
                "stored",
                (trace.storedOnNodeIds().isEmpty() ? "in the archive" : "on nodes " + trace.storedOnNodeIds())
                        + (trace.silentNodeIds().isEmpty() ? "" : "; no answer from nodes " + trace.silentNodeIds()));
        if (trace.waitsFor() != null) {
            printLine("undelivered", trace.waitsFor());
        }
        for (MessageTrace.MailboxState state : trace.mailboxes()) {
            if (state.copies().isEmpty()) {
                printLine(
                        "mailbox-write",
                        state.mailbox() + ": "
                                + (state.error() != null
                                        ? "unknown: " + state.error()
                                        : "absent (expunged, or not delivered yet; or discarded or forwarded by a filter)"));
            }
            for (MessageTrace.Copy copy : state.copies()) {
                printLine("mailbox-write", "%s: %s, UID %d".formatted(state.mailbox(), copy.folder(), copy.uid()));
                copy.verdict().forEach(line -> printLine("  score", line));
                printLine("  index", copy.indexed() ? "indexed" : "not indexed yet; searches scan it");
            }
        }
    }

    /** The sender chose parts of {@code text}, so its control characters must not reach the terminal. */
    private static void printLine(String label, String text) {
        System.out.printf("%-14s %s%n", label, text.replaceAll("\\p{C}", "?"));
    }
}

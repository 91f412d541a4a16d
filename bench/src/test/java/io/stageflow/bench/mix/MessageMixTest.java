package io.stageflow.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageMixTest {
    @Test
    void recipientsFollowTheDocumentedDistribution() {
        List<int[]> draws = LongStream.range(0, 100_000)
                .mapToObj(new Recipients(40_000_000, 0)::drawMailboxes)
                .toList();
        assertThat(draws.stream().filter(mailboxes -> mailboxes.length == 1).count())
                .isBetween(89_000L, 91_000L);
        assertThat(draws.stream().mapToInt(mailboxes -> mailboxes.length).sum()).isBetween(127_000, 133_000);
        // Zipf(0.8) gives the busiest 1% of the mailboxes 38% of the mail.
        assertThat(draws.stream().filter(mailboxes -> mailboxes[0] < 400_000).count())
                .isBetween(37_000L, 39_500L);
    }

    @Test
    void sweepRepeatsOnlyMailboxesThatWereNotAccepted() {
        MailboxSweep sweep = new MailboxSweep(10, 14, 3);
        sweep.recordOutcome(sweep.drawMailboxes(0), new int[] {10, 12});
        assertThat(sweep.drawMailboxes(1)).containsExactly(11, 13);
        assertThat(sweep.drawMailboxes(2)).isEmpty();
        assertThat(sweep.getAcceptedCount()).isEqualTo(2);
    }

    @Test
    void halfOfTheInboundMessagesAreSpam() {
        InboundMix mix = new InboundMix(1, 0.5, 1);
        SplittableRandom random = new SplittableRandom(1);
        Map<Boolean, Integer> counts = Stream.generate(() -> mix.drawSender(random))
                .limit(500_000)
                .collect(Collectors.partitioningBy(
                        MessageMix.Sender::isSpam, Collectors.summingInt(MessageMix.Sender::messageCount)));
        assertThat((double) counts.get(true) / counts.get(false)).isBetween(0.95, 1.05);
    }

    @Test
    void inboundContentDependsOnlyOnItsNumber() {
        InboundMix mix = new InboundMix(1, 0.5, 1);
        assertThat(mix.createContent(5, false).bytes())
                .isEqualTo(mix.createContent(5, false).bytes())
                .isNotEqualTo(mix.createContent(6, false).bytes())
                .endsWith('\r', '\n');
    }

    @Test
    void corpusSplitsAnMboxAndRenamesMessageIds(@TempDir Path directory) throws IOException {
        CorpusMix mix = CorpusMix.readCorpus(Files.writeString(
                directory.resolve("mbox"), "From a\nMessage-Id: <1>\n\none\n\nFrom b\nSubject: x\n\ntwo"));
        assertThat(LongStream.range(0, mix.getMessageCount())
                        .mapToObj(number ->
                                new String(mix.createContent(number, false).bytes(), UTF_8)))
                .containsExactlyInAnyOrder("Original-Message-Id: <1>\r\n\r\none\r\n\r\n", "Subject: x\r\n\r\ntwo\r\n");
    }
}

package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortCommandTest extends ImapTestBase {

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        client = fixture.selectInbox();
    }

    @ParameterizedTest
    @CsvSource({
        "(DATE) UTF-8 ALL, 4 2 1 3",
        "(REVERSE DATE) UTF-8 ALL, 3 1 2 4",
        "(SUBJECT) US-ASCII ALL, 4 2 3 1",
        "(REVERSE SUBJECT) UTF-8 ALL, 1 2 3 4",
        "(SUBJECT REVERSE DATE) UTF-8 ALL, 4 3 2 1",
        "(FROM) UTF-8 ALL, 4 3 1 2",
        "(CC REVERSE TO) UTF-8 ALL, 1 3 4 2",
        "(SIZE) UTF-8 2:*, 4 3 2",
        "(ARRIVAL) UTF-8 BODY pear, 2"
    })
    void sortsByEachKey(String arguments, String expectedNumbers) throws IOException {
        fixture.deliverMessage(
                "Date: 1 Jan 2020 12:00 +0000\nSubject: =?utf-8?q?=C3=A9t=C3=A9?=\nFrom: Ann <m@a.test>\nTo: x@a.test\n\n");
        fixture.deliverMessage(
                "Date: Wed, 1 Jan 2020 13:00:00 +0130\nSubject: Re: [list]  FWD: b (fwd)\nFrom: Z@a.test\nCc: c@a.test\n\npear");
        fixture.deliverMessage("Date: 1 Jan 20 08:00 EST\nSubject: [fwd: B]\nFrom: a@z.test\n\n");
        fixture.deliverMessage("Date: never\n\n");

        assertThat(runCommand("SORT " + arguments)).isEqualTo("* SORT " + expectedNumbers);
    }

    /** A message is its id, its references and its subject. Later ones have later dates. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,,x; b,a,y; c,a b,z; d,a,w          | (1 (2 3)(4))
            a,m,x; b,m n,y; c,n,z                | ((1)(2)(3))
            a,m n,x; b,,y                        | (1)(2)
            a,b,x; b,,y                          | (2 1)
            a,b,x; b,a,y; c,c,z                  | (2 1)(3)
            a,,x; a,,y; c,a,z                    | (1 3)(2)
            a,,Re: x; b,,x; c,,Re: x             | (2 (1)(3))
            a,,x; b,,x; c,,; d,,                 | ((1)(2))(3)(4)
            a,m,x; b,m,x; c,n,x; d,n,y; e,,Re: x | ((1)(2)(3)(4)(5))
            """)
    void threadsByReferencesAndSubjects(String messages, String expectedThreads) throws IOException {
        int year = 2000;
        for (String message : messages.split("; ", -1)) {
            String[] fields = message.split(",", -1);
            fixture.deliverMessage("Message-ID: <%s@t>\nReferences: %s\nSubject: %s\nDate: 1 Jan %d 00:00 GMT\n\n"
                    .formatted(fields[0], fields[1].replaceAll("\\w", "<$0@t>"), fields[2], year++));
        }

        assertThat(runCommand("THREAD REFERENCES UTF-8 ALL")).isEqualTo("* THREAD " + expectedThreads);
    }

    @Test
    void deepThreadSpansSeveralBlocks() throws IOException {
        int count = 2_100;
        IntStream.range(0, count)
                .forEach(index -> fixture.deliverMessage(
                        "Message-ID: <%d@t>\nIn-Reply-To: <%d@t>\n\n".formatted(index + 1, index)));

        assertThat(runCommand("UID THREAD REFERENCES UTF-8 ALL"))
                .isEqualTo(IntStream.rangeClosed(1, count)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ", "* THREAD (", ")")));
    }

    @Test
    void laterSortReadsOnlyNewMessagesAndOmitsExpungedOnes() throws IOException {
        List.of("c", "a", "b").forEach(subject -> fixture.deliverMessage("Subject: " + subject + "\n\n"));
        assertThat(runCommand("UID SORT (SUBJECT) UTF-8 ALL")).isEqualTo("* SORT 2 3 1");
        Client other = fixture.selectInbox();
        other.runCommand("STORE 2 +FLAGS (\\Deleted)");
        other.runCommand("EXPUNGE");
        fixture.deliverMessage("Subject: bb\n\n");
        List<List<Long>> readUidDeltas = new CopyOnWriteArrayList<>();
        fixture.requests.interceptQuery(
                query -> query.getMessages().getIncludesHeaderExcerpts()
                        && !readUidDeltas.add(query.getMessages().getDeltasList()),
                Supplier::get);

        assertThat(runCommand("SORT (SUBJECT) UTF-8 ALL")).isEqualTo("* SORT 3 4 1");
        assertThat(readUidDeltas).containsExactly(List.of(4L, 1L));
        client.runCommand("NOOP");
        assertThat(runCommand("SORT (SUBJECT) UTF-8 ALL")).isEqualTo("* SORT 2 3 1");
        assertThat(runCommand("UID SORT (SUBJECT) UTF-8 ALL")).isEqualTo("* SORT 3 4 1");
        assertThat(readUidDeltas).hasSize(1);
    }

    @Test
    void recreatedFolderHasKeysOfItsOwn() throws IOException {
        List.of("b", "a").forEach(subject -> fixture.deliverMessage("Subject: " + subject + "\n\n"));
        for (List<String> order : List.of(List.of("1", "2"), List.of("2", "1"))) {
            client.runCommand("CREATE Copies");
            client.runCommand("NOOP");
            for (String number : order) {
                client.runCommand("COPY " + number + " Copies");
            }
            client.runCommand("SELECT Copies");
            assertThat(runCommand("SORT (SUBJECT) UTF-8 ALL"))
                    .isEqualTo("* SORT " + String.join(" ", order.reversed()));
            client.runCommand("SELECT INBOX");
            client.runCommand("DELETE Copies");
        }
    }

    @Test
    void keyModSeqAddsTheGreatestModSequence() throws IOException {
        fixture.deliverMessage("\n");
        assertThat(runCommand("SORT (SIZE) UTF-8 MODSEQ 1")).matches("\\* SORT 1 \\(MODSEQ \\d+\\)");
    }

    @Test
    void emptyResultsAndInvalidArguments() throws IOException {
        assertThat(runCommand("SORT (DATE) UTF-8 ALL")).isEqualTo("* SORT");
        assertThat(runCommand("THREAD REFERENCES UTF-8 ALL")).isEqualTo("* THREAD");
        assertThat(client.tryCommand("SORT (DATE) NO-SUCH ALL")).startsWith("tag NO [BADCHARSET");
        for (String command : List.of(
                "SORT () UTF-8 ALL",
                "SORT (REVERSE) UTF-8 ALL",
                "SORT (THREAD_LINKS) UTF-8 ALL",
                "SORT (DATE) UTF-8",
                "THREAD ORDEREDSUBJECT UTF-8 ALL")) {
            assertThat(client.tryCommand(command)).as(command).startsWith("tag BAD");
        }
    }

    /** Returns the last untagged response. */
    private String runCommand(String command) throws IOException {
        return client.runCommand(command).lines().toList().getLast();
    }
}

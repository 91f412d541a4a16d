package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.CountingBody;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest extends ImapTestBase {
    private static final String MULTIPART = "Content-Type: multipart/mixed; boundary=b\n\n";
    /** Eight chunks of numbered lines, each of 64 bytes with its CRLF. */
    private static final String ATTACHMENT = IntStream.range(0, 8 * Body.CHUNK_SIZE_BYTES / 64)
            .mapToObj(number -> "x".repeat(56) + (100_000 + number) + "\n")
            .collect(Collectors.joining());

    private static final String LARGE_MESSAGE =
            MULTIPART + "--b\n\nhello\n--b\nContent-Type: image/png\n\n" + ATTACHMENT + "\n--b--\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Type: image/png\nSubject: a\n\n",
                "Content-Type: image/png\ninvalid line\nSubject: a\n\n",
                "Subject: a\nContent-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: image/png\n\n"
            })
    void headerIsTheSameWithoutTheAttachment(String start) throws IOException {
        fixture.deliverMessage(start + ATTACHMENT);
        ImapFixture.Client reader = fixture.selectInbox();
        String items = "ENVELOPE BODY.PEEK[HEADER] BODY.PEEK[HEADER.FIELDS (Subject)]";
        assertThat(reader.runCommand("FETCH 1 (" + items + ")"))
                .contains("{14}\nSubject: a\n\n")
                .isEqualTo(reader.runCommand("FETCH 1 (" + items + " BODY.PEEK[9])")
                        .replace(" BODY[9] {0}\n", ""));
    }

    @Test
    void cachedBodyStructureEqualsTheParsedOne() throws IOException {
        fixture.deliverMessage("Content-Type: text/html; name=" + "n".repeat(5_000) + "\n\ntoo long for the cache");
        fixture.deliverMessage("\nshort");
        ImapFixture.Client reader = fixture.selectInbox();
        String parsed = reader.runCommand("FETCH 1:* (UID BODYSTRUCTURE)");
        assertThat(fixture.resources.fetchCache.formattedStructures.asMap()).hasSize(1);
        assertThat(reader.runCommand("FETCH 1:* (UID BODYSTRUCTURE)")).isEqualTo(parsed);
    }

    @Test
    void headerExcerptGivesTheSameResponsesAsTheBody() throws IOException {
        List<String> fragments = List.of(
                "Subject: a\n",
                "TO : b@c, d@e\n",
                "To: f@g\n",
                " folded\n",
                "X-Other: h\n",
                "invalid\n",
                "\u00ef\u00bb\u00bfFrom: i@j\n",
                "Cc: \0\u00e9",
                "\r",
                "\n",
                "References: " + "k".repeat(600) + "\n");
        SplittableRandom random = new SplittableRandom(1);
        ImapFixture.Client uploader = fixture.selectInbox();
        for (int count = 0; count < 300; count++) {
            String message = random.ints(random.nextInt(1, 12), 0, fragments.size())
                    .mapToObj(fragments::get)
                    .collect(Collectors.joining("", "", count % 4 == 0 ? "" : "\nbody"));
            fixture.deliverMessage(message);
            uploader.runCommand("APPEND INBOX {" + message.replace("\n", "\r\n").length() + "+}\n" + message);
        }
        fixture.deliverMessage("Subject: large\n" + LARGE_MESSAGE);
        ImapFixture.Client reader = fixture.selectInbox();
        String items =
                "ENVELOPE RFC822.SIZE BODY.PEEK[HEADER.FIELDS (To From Cc References)] BODY.PEEK[HEADER.FIELDS (Subject)]<3.9>";
        assertThat(reader.runCommand("FETCH 1:* (" + items + ")"))
                .isEqualTo(reader.runCommand("FETCH 1:* (" + items + " BODY.PEEK[9])")
                        .replace(" BODY[9] {0}\n", ""));
        assertThat(new MailboxClient(fixture.runtime.getKeyedClient(), ImapFixture.USER)
                        .readMessages(
                                Folders.INBOX.getFolderId(),
                                LongStream.rangeClosed(102, 301).boxed().toList(),
                                /* includesHeaderExcerpts= */ true)
                        .getMessagesList())
                .filteredOn(message -> !message.getHeaderExcerpt().isEmpty())
                .hasSizeBetween(100, 190);
    }

    @Test
    void reportsParametersAsTheyWereSent() throws IOException {
        assertThat(fetchItem("BODYSTRUCTURE", """
                        Content-Type: image/png (a photo); name="=?utf-8?B?8J+OgiBUw7ZydGU=?="
                        Content-Disposition: inline; filename*0*=utf-8''%C3; filename*1*=%B6;
                         a="\u00c3\u00b6\\"; \u00f6"; b=\u00f6

                        x""")).isEqualTo("""
                        ("image" "png" ("name" "=?utf-8?B?8J+OgiBUw7ZydGU=?=") NIL NIL "7bit" 1 NIL ("inline" \
                        ("filename*0*" "utf-8''%C3" "filename*1*" "%B6" "a" {6}
                        \u00c3\u00b6"; \u00f6 "b" {1}
                        \u00f6)) NIL NIL)""");
    }

    @Test
    void keepsTheBackslashesOfAWindowsPath() throws IOException {
        assertThat(fetchItem("BODY", "Content-Type: a/b; name=\"C:\\Scan\"\n\n"))
                .contains("\"C:\\\\Scan\"");
    }

    @Test
    void appliesTheDefaultsOfInvalidContentFields() throws IOException {
        assertThat(fetchItem("BODY", "Content-Type: TEXT / html charset=x\nContent-Transfer-Encoding:\n\nab"))
                .isEqualTo("(\"text\" \"html\" (\"charset\" \"x\") NIL NIL \"7bit\" 2 0)");
        assertThat(fetchItem("BODY", "Content-Type: image/\n\nab")).startsWith("(\"text\" \"plain\"");
    }

    @Test
    void findsThePartsThatSearchReads() throws IOException {
        String parts = "\n\n--a:=c\nno empty line\n--a:=c\n\nsecond\n--a:=c--\n";
        assertThat(fetchItem("BODY[2]", "Content-Type: multipart/mixed; boundary*1*=%3Dc; boundary*0=\"a:\"" + parts))
                .isEqualTo("{6}\nsecond");
        assertThat(fetchItem(
                        "BODY[2]", "To: a\nb\n\u00ef\u00bb\u00bfContent-Type: multipart/mixed; boundary=a:=c" + parts))
                .isEqualTo("{6}\nsecond");
        assertThat(fetchItem("BODY[1]", MULTIPART + "no second delimiter")).isEqualTo("{19}\nno second delimiter");
        assertThat(fixture.selectInbox().runCommand("SEARCH BODY second")).isEqualTo("* SEARCH 1 2 3\n");
    }

    @Test
    void replacesNulInLiterals() throws IOException {
        assertThat(fetchItem("BODY[TEXT]", "\nab\0cd")).isEqualTo("{5}\nab\u0080cd");
        assertThat(fetchItem("BODY[HEADER.FIELDS (TO)]", "To: \0\n\n")).isEqualTo("{9}\nTo: \u0080\n\n");
    }

    @Test
    void keepsAddressLiteralsWhole() throws IOException {
        assertThat(fetchItem("ENVELOPE", "To: c@[IPv6:2001:db8::1], [list <d@[IPv6:::1]>\n\n"))
                .contains("((NIL NIL \"c\" \"[IPv6:2001:db8::1]\")(\"[list\" NIL \"d\" \"[IPv6:::1]\"))");
    }

    @Test
    void reportsTheStructureAfterVeryLongAddressFields() throws IOException {
        String addresses = ("m".repeat(60) + "@a.test,\n ").repeat(12_000) + "last@a.test\n";
        String message = "To: " + addresses + "Cc: " + addresses + "Bcc: " + addresses + MULTIPART
                + "--b\nContent-Type: image/png; name=a\n\nx\n--b--\n";
        assertThat(fetchItem("BODY", message))
                .isEqualTo("((\"image\" \"png\" (\"name\" \"a\") NIL NIL \"7bit\" 1) \"mixed\")");
        ImapFixture.Client client = fixture.selectInbox();
        assertThat(client.runCommand("FETCH 1 ENVELOPE")).contains("(NIL NIL \"last\" \"a.test\"))");
        assertThat(client.runCommand("SEARCH BCC last@")).isEqualTo("* SEARCH 1\n");
    }

    @Test
    void reportsAValidStructureBeyondTheLimits() throws IOException {
        assertThat(fetchItem("BODY", "Content-Type: message/rfc822\n\n".repeat(40)))
                .contains("(\"application\" \"octet-stream\" NIL NIL NIL \"7bit\" 224)");
        assertThat(fetchItem("BODY", MULTIPART + "--b\n\nx\n".repeat(3000)).split("\"plain\"", -1))
                .hasSize(2000);
    }

    @Test
    void filtersAHeaderOfSeveralChunks() throws IOException {
        String header = ("A: 1\n 2\nB: " + "x".repeat(2000) + "\nno field\n").repeat(300) + "\nA: body";
        assertThat(fetchItem("BODY[HEADER.FIELDS (A X-A)]", header))
                .isEqualTo("{3010}\nX-A: 1\n" + "A: 1\n 2\n".repeat(300) + "\n");
        ImapFixture.Client client = fixture.selectInbox();
        assertThat(client.runCommand("FETCH 1 BODY.PEEK[HEADER.FIELDS.NOT (B)]<5991.100>"))
                .endsWith("<5991> {19}\n1\n 2\nno field\n\n)\n");
    }

    @Test
    void readsEachChunkOfAWholeMessageOnce() throws IOException {
        CountingBody body = deliverLargeMessage();
        assertThat(fixture.selectInbox().runCommand("FETCH 1 BODY.PEEK[]")).endsWith(LARGE_MESSAGE + ")\n");
        // The last chunk is part of the open body.
        assertThat(body.readIndexes).filteredOn(index -> index < 8).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void readsOnlyTheFirstChunkForHeaders() throws IOException {
        CountingBody body = deliverLargeMessage();
        fixture.selectInbox().runCommand("FETCH 1 (ENVELOPE RFC822.HEADER BODY.PEEK[HEADER.FIELDS (Content-Type)])");
        assertThat(body.readIndexes).containsExactly(0);
    }

    @Test
    void readsOnlyTheChunksOfALaterRangeOfAPart() throws IOException {
        CountingBody body = deliverLargeMessage();
        fixture.selectInbox().runCommand("FETCH 1 BODYSTRUCTURE");
        body.readIndexes.clear();
        assertThat(fixture.selectInbox().runCommand("FETCH 1 BODY.PEEK[2]<" + 64 * 20_000 + ".62>"))
                .endsWith("x120000)\n");
        assertThat(body.readIndexes).containsExactly(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsAttachmentsForTheStructureAndAPreview(boolean isAppended) throws IOException {
        String message = LARGE_MESSAGE.replace(ATTACHMENT, "x".repeat(3 * Body.CHUNK_SIZE_BYTES));
        String content = message.replace("\n", "\r\n");
        if (isAppended) {
            fixture.selectInbox().runCommand("APPEND INBOX {" + content.length() + "+}\n" + message);
        } else {
            fixture.deliverMessage(message);
        }
        CountingBody body = new CountingBody(content.getBytes(ISO_8859_1));
        fixture.runtime.replaceBody(0, body);
        assertThat(fixture.selectInbox().runCommand("FETCH 1 (BODYSTRUCTURE BODY.PEEK[1]<0.256>)"))
                .contains("\"7bit\" " + 3 * Body.CHUNK_SIZE_BYTES + " ", "{5}\nhello");
        assertThat(body.readIndexes).containsExactly(0, 3);
    }

    @Test
    void reportsALossThatInterruptedAResponseToTheNextCommand() throws IOException {
        deliverLargeMessage().lostIndex = 3;
        fixture.deliverMessage("\nsecond");
        assertThatThrownBy(() -> fixture.selectInbox().tryCommand("FETCH 1:2 BODY.PEEK[]"))
                .hasMessageContaining("line after * 1 FETCH")
                .hasMessageNotContainingAny("* 2 FETCH", "BYE");
        assertThat(fixture.selectInbox().tryCommand("FETCH 1:2 BODY.PEEK[]"))
                .contains("* 2 FETCH", "tag NO [CORRUPTION]")
                .doesNotContain("* 1 FETCH");
    }

    private CountingBody deliverLargeMessage() {
        fixture.deliverMessage(LARGE_MESSAGE);
        CountingBody body = new CountingBody(LARGE_MESSAGE.replace("\n", "\r\n").getBytes(ISO_8859_1));
        fixture.runtime.replaceBody(0, body);
        return body;
    }

    /** Delivers {@code message} and returns the value of one FETCH item. */
    private String fetchItem(String item, String message) throws IOException {
        fixture.deliverMessage(message);
        String response = fixture.selectInbox().runCommand("FETCH * " + item);
        return response.substring(response.indexOf(item) + item.length() + 1, response.length() - 2);
    }
}

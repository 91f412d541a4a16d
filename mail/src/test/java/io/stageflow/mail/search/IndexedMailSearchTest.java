package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.search.TextCondition.BodyText;
import io.stageflow.mail.search.TextCondition.HeaderText;
import io.stageflow.mail.search.TextCondition.MessageText;
import io.stageflow.mail.search.TextCondition.SentDate;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.text.Normalizer;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexedMailSearchTest {
    @AutoClose
    private SearchFixture fixture;

    @BeforeEach
    void openFixture(@TempDir Path directory) {
        fixture = new SearchFixture(directory);
    }

    @Test
    void scansOnlyMessagesThatHaveTheNameOfAnUncommonField() throws IOException {
        fixture.addMessages(
                "X-Mailer: Mutt\n\n",
                "Subject: mutt\n\n",
                "X-Mailer: Pine\n\n",
                "To: " + "a@b.example, ".repeat(200) + "last\n\n");
        fixture.assertMatches(new TextCondition.HeaderText("To", "last"), 4);
        fixture.assertMatches(new TextCondition.HeaderText("x-mailer", "utt"), 1);
        fixture.scannedCount = 0;
        fixture.findMatches(SearchFixture.MAILBOX, new TextCondition.HeaderText("x-mailer", "utt"));
        assertThat(fixture.scannedCount).isEqualTo(2);
    }

    @Test
    void matchesWordsPrefixesAndPhrases() throws IOException {
        fixture.addMessages(
                "Subject: budget\n\nThe quarterly\nreport, at last.",
                "Subject: report\n\nreport quarterly",
                "\nna na na hey");
        fixture.assertMatches(new BodyText("QUARTER"), 1, 2);
        fixture.assertMatches(new BodyText("quarterly rep"), 1);
        fixture.assertMatches(new BodyText("quarter report"));
        fixture.assertMatches(new BodyText("na na hey"), 3);
        fixture.assertMatches(new BodyText("budget"));
        fixture.assertMatches(new MessageText("budget"), 1);
        fixture.assertMatches(new MessageText("budget the"));
        fixture.assertMatches(new MessageText("x-verdict: clean"), 1, 2, 3);
        fixture.assertMatches(new BodyText(""), 1, 2, 3);
        fixture.assertMatches(new BodyText("?!"));
        fixture.assertMatches(new BodyText(", "), 1);
    }

    @Test
    void findsWordsAroundAttachments() throws IOException {
        String start = "Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: image/png; name=diagram.png\n\n"
                + "pixels\n".repeat(3000);
        fixture.addMessages(
                start + "--b--\n",
                start + "--b\n\nfooter\n--b--\n",
                start + "--b--\nfooter",
                start + "--b\nContent-Type: multipart/mixed; boundary=footer\n\n--b--\n");

        fixture.assertMatches(new BodyText("diagram"), 1, 2, 3, 4);
        fixture.assertMatches(new BodyText("pixels"));
        fixture.assertMatches(new MessageText("footer"), 2, 3, 4);
    }

    @Test
    void startsAWordWhereLettersChangeToDigits() throws IOException {
        fixture.addMessages("\nBooking RES004711b2, total EUR2,400.50", "\nзаказ004711 1004711", "\n9004711 2 400 50");
        fixture.assertMatches(new BodyText("004711"), 1, 2);
        fixture.assertMatches(new BodyText("004711b2 total"), 1);
        fixture.assertMatches(new BodyText("booking 004711"));
        fixture.assertMatches(new BodyText("2,400.50"), 1);
    }

    @Test
    void requiresThePunctuationOfTheQuery() throws IOException {
        fixture.addMessages("\nWe use C#, and it\u2019s\nfine", "\nCome at #3, it s fine");
        fixture.assertMatches(new BodyText("c#"), 1);
        fixture.assertMatches(new BodyText("it's fine"), 1);
        fixture.assertMatches(new BodyText("c and"), 1);
    }

    @Test
    void findsWithTextWhatTheHeaderKeysFind() throws IOException {
        fixture.addMessages("Subject: Stromrechnung\n\n", "From: abrechnung@a.test\n\n", "\nRechnung", "\nStrom");
        fixture.assertMatches(new MessageText("rechnung"), 1, 2, 3);
    }

    @Test
    void findsBothReadingsOfInlineMarkupInsideAWord() throws IOException {
        fixture.addMessages("Content-Type: text/html\n\nYour <span>gate</span><a href=x><b>C</b>hanged</a>"
                + "<i>&Eacute;</i>tage two "
                + "<i>x</i>".repeat(2 * WordTokenizer.MAX_FRAGMENT_COUNT));
        for (String text :
                List.of("changed", "etage", "your gate changed etage two", "your gatechanged", "x".repeat(64))) {
            fixture.assertMatches(new BodyText(text), 1);
        }
        fixture.assertMatches(new BodyText("your changed"));
        fixture.assertMatches(new BodyText("changed two"));
    }

    @Test
    void givesEveryMessageOneSentDay() throws IOException {
        fixture.addMessages(
                "Date: 2027-01-05T23:30:00Z\n\n",
                "Date: Tue Jan  5 23:30:00 UTC 2027\n\n",
                "Date: January 5, 2027\nDate: 1 Jan 1999\n\n",
                "Date: soon\n\n",
                "\n");
        long day = LocalDate.of(2027, 1, 5).toEpochDay();
        fixture.assertMatches(new SentDate(day, day + 1), 1, 2, 3);
        fixture.assertMatches(new SentDate(Long.MIN_VALUE, day), 4, 5);
    }

    @Test
    void foldsCaseDiacriticsAndCompatibilityForms() throws IOException {
        fixture.addMessages(
                "\nCafé Straße ŁÓDŹ İstanbul",
                "\ncafe\u0301 ＡＢＣ in\u00advoice",
                "\nΟΔΌΣ Ёлка مُحَمَّد",
                "\nकिताब Windows® 11");
        fixture.assertMatches(new BodyText("CAFE"), 1, 2);
        fixture.assertMatches(new BodyText("strasse lodz istanbul"), 1);
        fixture.assertMatches(new BodyText("abc invoice"), 2);
        fixture.assertMatches(new BodyText("οδος елка محمد"), 3);
        fixture.assertMatches(new BodyText("किताब windows 11"), 4);
        fixture.assertMatches(new BodyText("कतब"));
    }

    @Test
    void findsUnspacedPhrasesAcrossSeparators() throws IOException {
        fixture.addMessages(
                "Content-Type: text/html\n\n회의&nbsp;자료", "\n北京、上海。山、川、海 abc", "\nภาษา\u200bไทย", "\n東京、都内、上海");
        fixture.assertMatches(new BodyText("회의 자료"), 1);
        for (String text : List.of("北京 上海", "北京、上海", "北京 上", "京 上", "上海 山 川 海 abc")) {
            fixture.assertMatches(new BodyText(text), 2);
        }
        fixture.assertMatches(new BodyText("ภาษาไทย"), 3);
        for (String text : List.of("京都", "東京 上海", "北京 海", "山 海", "北京 上 山", "山 川 川", "京 上 abc")) {
            fixture.assertMatches(new BodyText(text));
        }
    }

    @Test
    void matchesNoPhraseAcrossPunctuationBetweenEqualCharacters() throws IOException {
        fixture.addMessages("\n東京都", "\n東京、京都");
        fixture.assertMatches(new BodyText("東京都"), 1);
    }

    @Test
    void unspacedPhrasesAgreeWithARegularExpression() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<String> bodies = IntStream.range(0, 60)
                .mapToObj(_ -> createUnspacedText(random, 10, List.of("", "", " ", "、", "。 ")))
                .toList();
        bodies.forEach(body -> fixture.addMessages("\n" + body));
        List<String> texts = IntStream.range(0, 150)
                .mapToObj(_ -> createUnspacedText(random, random.nextInt(1, 6), List.of("", " ")))
                .toList();

        assertRegularExpressionMatches(bodies, texts, "scanned");
        fixture.index.processBacklog();
        assertRegularExpressionMatches(bodies, texts, "buffered");
        fixture.index.commitStore();
        assertRegularExpressionMatches(bodies, texts, "committed");
    }

    private void assertRegularExpressionMatches(List<String> bodies, List<String> texts, String indexState) {
        for (String text : texts) {
            // A body can have spaces anywhere, and punctuation only where the query has a space.
            Pattern pattern =
                    Pattern.compile(text.strip().replaceAll(" +", "[ 、。]*").replaceAll("(?<=[東京])(?=[東京])", " *"));
            assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText(text)))
                    .as("%s: %s", indexState, text)
                    .containsExactly(IntStream.rangeClosed(1, bodies.size())
                            .filter(sequence ->
                                    pattern.matcher(bodies.get(sequence - 1)).find())
                            .asLongStream()
                            .toArray());
        }
    }

    private static String createUnspacedText(SplittableRandom random, int tokenCount, List<String> separators) {
        List<String> tokens = List.of("東", "東", "京", "京", " x ");
        return IntStream.range(0, tokenCount)
                .mapToObj(_ ->
                        tokens.get(random.nextInt(tokens.size())) + separators.get(random.nextInt(separators.size())))
                .collect(Collectors.joining());
    }

    @Test
    void matchesNoPartOfASyllable() throws IOException {
        fixture.addMessages("Subject: 이상 バグ\n\n이상 バグ", "Subject: 이상 이사 バク\n\n이사를 バク");
        for (String text : List.of("이사", "사", "バク")) {
            fixture.assertMatches(new BodyText(text), 2);
            fixture.assertMatches(new HeaderText("Subject", text), 2);
        }
    }

    @Test
    void findsTheNameOfAnAttachedMessage() throws IOException {
        fixture.addMessages("Content-Type: message/rfc822; name=quarterly.eml\n\nSubject: a\n\nb");
        fixture.assertMatches(new BodyText("quarterly"), 1);
    }

    @Test
    void findsCalendarTextWhoseBytesIncludeABackslash() throws IOException {
        for (String label : List.of("iso-2022-jp", "shift_jis", "big5", "iso-2022-jp-1", "euc-cn")) {
            fixture.addMessage(
                    SearchFixture.MAILBOX,
                    "Content-Type: text/calendar; charset=%s\r\n\r\nA:許 本日表示\\nnext"
                            .formatted(label)
                            .getBytes(Charset.forName(label.replace("jp-1", "jp"))));
        }
        fixture.assertMatches(new BodyText("本日表示 next"), 1, 2, 3, 4, 5);
    }

    @Test
    void findsWordsInScriptsWithoutSpaces() throws IOException {
        fixture.addMessages("\n请在周五之前提交发\n票和合同。PDF", "\n회의는 서울에서 ｶﾞｲﾄﾞ 🎉", "\nประชุมวันศุกร์");
        fixture.addMessage(
                SearchFixture.MAILBOX,
                "Content-Type: text/plain; charset=iso-2022-jp\r\n\r\n来週の会議は大阪で"
                        .getBytes(Charset.forName("ISO-2022-JP")));
        for (String text : List.of("发票", "同", "提交发票", "合同 pdf")) {
            fixture.assertMatches(new BodyText(text), 1);
        }
        for (String text : List.of("서울", Normalizer.normalize("울에", Normalizer.Form.NFD), "ガイド", "🎉")) {
            fixture.assertMatches(new BodyText(text), 2);
        }
        fixture.assertMatches(new BodyText("ศุกร์"), 3);
        fixture.assertMatches(new BodyText("会議"), 4);
        fixture.assertMatches(new BodyText("大会"));
    }

    @Test
    void searchesDecodedText() throws IOException {
        fixture.addMessages(
                "Content-Transfer-Encoding: base64\n\nWW91ciByZWZ1bmQ=\n",
                "Content-Transfer-Encoding: quoted-printable\n\nYour ref=\nund\n",
                "Content-Type: text/html\n\n<p class=hidden>Your&nbsp;<b>Re</b>fund</p>\n",
                "Subject: =?utf-8?q?Your_r=C3=A9fund?=\n\n");
        fixture.assertMatches(new BodyText("your refund"), 1, 2, 3);
        fixture.assertMatches(new MessageText("refund"), 1, 2, 3, 4);
        fixture.assertMatches(new HeaderText("Subject", "ur REFU"), 4);
        fixture.assertMatches(new BodyText("hidden"));
    }

    @Test
    void matchesSubstringsOfOneHeaderField() throws IOException {
        fixture.addMessages(
                "From: Accounts <billing.desk@supplier.example>\nDate: Tue, 5 Jan 2027 23:30:00 -0800\n\n",
                "To: billing.desk@supplier.example\nList-Id: <planning>\nDate: 6 Jan 27 00:30 +0100\n\n",
                "To: " + "someone@example.org, ".repeat(400) + "last@supplier.example\nDate: 31 Feb 2027\n\n");
        fixture.assertMatches(new HeaderText("FROM", "desk@suppl"), 1);
        fixture.assertMatches(new HeaderText("to", "supplier"), 2, 3);
        fixture.assertMatches(new HeaderText("list-id", "lann"), 2);
        fixture.assertMatches(new HeaderText("to", ""), 2, 3);
        long day = LocalDate.of(2027, 1, 5).toEpochDay();
        fixture.assertMatches(new SentDate(day, day + 1), 1);
        fixture.assertMatches(new SentDate(day, Long.MAX_VALUE), 1, 2);
    }

    @Test
    void findsNumbersAndIdentifiersWithoutReadingBodies() throws IOException {
        fixture.addMessages("Subject: 482130\n\nINV2026x, 482", "\n48213 inv2027 482");
        fixture.assertMatches(new BodyText("48213"), 2);
        fixture.assertMatches(new MessageText("48213"), 1, 2);
        fixture.assertMatches(new BodyText("48214"));
        fixture.assertMatches(new BodyText("inv2"), 1, 2);
        fixture.assertMatches(new BodyText("482 inv"));
        fixture.assertMatches(new BodyText("48213 inv20"), 2);
        fixture.scannedCount = 0;
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("inv2026")))
                .containsExactly(1);
        assertThat(fixture.scannedCount).isZero();
    }

    @Test
    void skipsAMissingBodyButFailsForAnUnreachableOne() {
        fixture.addMessages("\ninvoice one", "\ninvoice two", "\ninvoice three");
        fixture.readFailuresByMessage.put("\r\ninvoice two", new BodyReclaimedException("no copy exists"));
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("invoice")))
                .containsExactly(1, 3);
        fixture.readFailuresByMessage.put("\r\ninvoice two", new UnavailableException("no copy answers"));
        Assertions.assertThatThrownBy(() -> fixture.findMatches(SearchFixture.MAILBOX, new BodyText("invoice")))
                .isInstanceOf(UnavailableException.class);
    }

    @Test
    void splitsWordsAtEveryAsciiSeparatorAndAcrossBlocks() throws IOException {
        StringBuilder text = new StringBuilder("\n" + " ".repeat(WordTokenizer.BLOCK_LENGTH - 3) + "Straddle ");
        StringBuilder phrase = new StringBuilder("straddle ");
        for (char character = 0; character < 0x80; character++) {
            text.append('q').append(character);
            // Full-width forms fold to the same letters without the tokenizer's ASCII path.
            phrase.append('ｑ').append(Character.isLetterOrDigit(character) ? (char) (character + 0xfee0) : ' ');
        }
        fixture.addMessages(text.toString());
        fixture.assertMatches(new BodyText(phrase.toString()), 1);
    }

    @Test
    void verifiesWhatTheIndexTruncates() throws IOException {
        String prefix = "a".repeat(40);
        fixture.addMessages(
                "\n" + prefix + "1",
                "\n" + prefix + "2",
                IntStream.range(0, 80_000)
                        .mapToObj(number -> "word" + number)
                        .collect(Collectors.joining(" ", "\n", " finale")));
        fixture.assertMatches(new BodyText(prefix + "2"), 2);
        fixture.assertMatches(new BodyText("finale"), 3);
    }

    @Test
    void findsOnlyTheMailboxsOwnMessagesWithoutReadingBodies() throws IOException {
        for (String mailbox : List.of("user1", "user10", "user", "user1")) {
            fixture.addMessage(mailbox, "Subject: user1\r\n\r\nsecret muser1 user1".getBytes(UTF_8));
        }
        fixture.index.processBacklog();
        assertThat(fixture.findMatches("user1", new BodyText("secret"))).containsExactly(1, 4);
        fixture.expungeMessage(4);
        fixture.index.processBacklog();
        fixture.index.commitStore();
        assertThat(fixture.findMatches("user1", new HeaderText("subject", "ser")))
                .containsExactly(1);
        assertThat(fixture.findMatches("user2", new BodyText(""))).isEmpty();
        assertThat(fixture.scannedCount).isZero();
    }

    @Test
    void repeatsASearchOfALargeMailboxWithItsNewMessages() throws IOException {
        int messageCount = SegmentAnswerCache.MIN_MESSAGE_COUNT;
        for (String mailbox : List.of("user1", "user2")) {
            IntStream.rangeClosed(1, messageCount)
                    .forEach(number -> fixture.addMessage(mailbox, ("\r\nitem" + number + "x").getBytes(UTF_8)));
        }
        fixture.assertMatches(new BodyText("item7x"), 7);
        assertThat(fixture.findMatches("user2", new BodyText("item7x"))).containsExactly(messageCount + 7);
        assertThat(fixture.findMatches("user1", new BodyText("item8x"))).containsExactly(8);
        fixture.addMessages("\nitem7x");
        fixture.index.processBacklog();
        fixture.index.commitStore();
        assertThat(fixture.findMatches("user1", new BodyText("item7x"))).containsExactly(7, 2L * messageCount + 1);
        fixture.assertMatches(new BodyText("item7x"), 7, 2L * messageCount + 1);
    }

    @Test
    void readsOnlyTheUnindexedMessagesWithoutASummary() {
        for (int index = 1; index <= 1500; index++) {
            fixture.addMessages(index % 500 == 1 ? "\ninvoice" : "\nreceipt");
        }
        fixture.firstSummarizedSequence = 11;

        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new TextCondition.MessageText("invo")))
                .containsExactly(1, 501, 1001);
        assertThat(fixture.scannedCount).isEqualTo(10);
    }

    @Test
    void readsABacklogOnceForAllLaterSearches() throws IOException {
        fixture.index.processBacklog();
        for (int number = 1; number <= 300; number++) {
            fixture.addMessages("Subject: note\n\nred word" + number + (number == 7 ? " blue" : ""));
            fixture.addMessage("user2", "\r\nblue".getBytes(UTF_8));
        }
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("red")))
                .hasSize(300);
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("blue")))
                .containsExactly(13);
        fixture.index.commitStore();
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("word300")))
                .containsExactly(599);
        assertThat(fixture.scannedCount).isEqualTo(300);
        fixture.addMessages("\nblue");
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("blue")))
                .containsExactly(13, 601);
        assertThat(fixture.scannedCount).isEqualTo(301);
    }

    @Test
    void indexesNothingOfABatchWithAnUnreachableBody() throws IOException {
        fixture.index.processBacklog();
        IntStream.range(0, 40).forEach(number -> fixture.addMessages("\ninvoice " + number));
        fixture.readFailuresByMessage.put("\r\ninvoice 5", new UnavailableException("no copy answers"));
        Assertions.assertThatThrownBy(() -> fixture.findMatches(SearchFixture.MAILBOX, new BodyText("invoice")))
                .isInstanceOf(UnavailableException.class);
        fixture.readFailuresByMessage.clear();
        fixture.readFailuresByMessage.put("\r\ninvoice 6", new BodyReclaimedException("no copy exists"));
        assertThat(fixture.findMatches(SearchFixture.MAILBOX, new BodyText("invoice")))
                .hasSize(39)
                .doesNotContain(7);
    }

    @Test
    void givesTheSameResultsAtAnyIndexProgress(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(12);
        try (SearchFixture unindexed = new SearchFixture(directory)) {
            for (int count = 1; count <= 600; count++) {
                String mailbox = "user" + random.nextInt(3);
                byte[] message = ("Subject: " + createText(random, 6) + "\r\nX-Note: " + createText(random, 4)
                                + "\r\nContent-Type: text/html\r\n\r\n" + createText(random, 20) + "<b>"
                                + createText(random, 2) + "</b>" + createText(random, 20))
                        .getBytes(UTF_8);
                fixture.addMessage(mailbox, message);
                unindexed.addMessage(mailbox, message);
                if (count % 70 == 0) {
                    fixture.index.processBacklog();
                }
                if (count == 100 || count == 450) {
                    fixture.index.commitStore();
                }
            }
            fixture.firstSummarizedSequence = 570;
            long matchCount = 0;
            for (int count = 0; count < 200; count++) {
                String text = createText(random, 1 + random.nextInt(4));
                for (TextCondition condition :
                        List.of(new BodyText(text), new MessageText(text), new HeaderText("subject", text))) {
                    long[] expected = unindexed.findMatches("user1", condition);
                    assertThat(fixture.findMatches("user1", condition))
                            .as("%s", condition)
                            .isEqualTo(expected);
                    matchCount += expected.length;
                }
            }
            assertThat(matchCount).isGreaterThan(1000);
        }
    }

    private static String createText(SplittableRandom random, int fragmentCount) {
        List<String> fragments = List.of(
                "a",
                "B",
                "ab",
                "é",
                "7",
                "7",
                "19",
                " ",
                " ",
                " ",
                ".",
                "发",
                "票",
                "한",
                "\u0301",
                "ß",
                "x".repeat(7),
                "x".repeat(17));
        return random.ints(fragmentCount, 0, fragments.size())
                .mapToObj(fragments::get)
                .collect(Collectors.joining());
    }
}

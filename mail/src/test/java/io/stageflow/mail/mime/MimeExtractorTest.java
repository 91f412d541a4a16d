package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.CountingBody;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.*;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MimeExtractorTest {
    private static final String MULTIPART = "Content-Type: multipart/mixed; boundary=\"a\"\r\n\r\n";

    private static final class Recorder implements MimeHandler {
        final List<String> headers = new ArrayList<>();
        final List<MimePart> parts = new ArrayList<>();
        final List<String> links = new ArrayList<>();
        final List<Integer> boundaryOffsets = new ArrayList<>();
        final StringBuilder text = new StringBuilder();
        final ByteArrayOutputStream content = new ByteArrayOutputStream();

        @Override
        public void onHeader(HeaderField field) {
            headers.add((field.isTopLevel() ? "" : "nested ") + field.getName() + "=" + field.decodeValue());
        }

        @Override
        public void startPart(MimePart part) {
            parts.add(part);
        }

        @Override
        public void onContent(byte[] bytes, int offset, int length) {
            content.write(bytes, offset, length);
        }

        @Override
        public void onText(char[] characters, int offset, int length) {
            text.append(characters, offset, length);
        }

        @Override
        public void onInlineBoundary() {
            boundaryOffsets.add(text.length());
        }

        @Override
        public void onLink(String url) {
            links.add(url);
        }

        @Override
        public void endPart() {
            text.append(' ');
        }

        String getWords() {
            return text.toString().replaceAll("\\s+", " ").strip();
        }

        List<Object> listEvents() {
            return List.of(
                    headers,
                    parts,
                    links,
                    boundaryOffsets,
                    text.toString(),
                    ByteString.copyFrom(content.toByteArray()));
        }
    }

    @Test
    void decodesFoldedEncodedAndEightBitHeaders() throws IOException {
        assertThat(extractMessage(
                                "From a@b Thu Jan 1\nSUBJECT : =?utf-8?B?R3LDvA==?=\r\n =?iso-8859-1?Q?=DFe?= x\r\nTo: Zoë\r\n\r\n")
                        .headers)
                .containsExactly("subject=Grüße x", "to=Zoë");
        assertThat(extractMessage("To: Zoë\n\n".getBytes(StandardCharsets.ISO_8859_1)).headers)
                .containsExactly("to=Zoë");
    }

    @ParameterizedTest
    @CsvSource({
        "gb2312,GB18030,会议镕",
        "ISO-2022-JP,ISO-2022-JP,会議です",
        "iso-2022-jp,x-windows-iso2022jp,㈱②見積もり",
        "euc-jp,x-eucJP-Open,②見積もり",
        "cp932,windows-31j,②見積もり",
        "big5,x-windows-950,裏面€價格",
        "cp949,x-windows-949,햏펲",
        "MS949,x-windows-949,햏펲",
        "ANSI_X3.4-1968,UTF-8,café",
        "iso-2022-kr,ISO-2022-KR,회의",
        "x-gbk,GBK,会议",
        "ISO-8859-8-I,ISO-8859-8,שלום",
        "macintosh,x-MacRoman,café",
        "unicode-1-1-utf-7,UTF-7,Grüße a😀b",
        "koi8-r,KOI8-R,привет",
        "utf-16,UTF-16,a😀b",
        "us-ascii,UTF-8,café",
        "utf-8,windows-1252,café",
        "x-unknown,UTF-8,café",
        "bad name!,UTF-8,café",
        "iso-8859-1,windows-1252,cœur"
    })
    void decodesCharsets(String label, String actualCharset, String text) throws IOException {
        byte[] message = ("Content-Type: text/plain; charset=\"" + label + "\"\nContent-Transfer-Encoding: BASE64\n\n"
                        + Base64.getEncoder().encodeToString(text.getBytes(Charset.forName(actualCharset))))
                .getBytes(UTF_8);
        assertThat(extractInReads(message, 1).getWords()).isEqualTo(text);
    }

    @ParameterizedTest
    @CsvSource({
        "=?utf-8?B?R3LDvMOfZQ?=,Grüße",
        "=?latin1?Q?Grüße_=41?=,Grüße A",
        "=?utf-8?Q?Gr=C3?= =?UTF8*de?B?vA==?=n,Grün",
        "é =?koi8-r?Q?=C4=C1?= é,é да é",
        "=?utf-8?X?a?=,=?utf-8?X?a?="
    })
    void decodesMalformedEncodedWords(String value, String expected) throws IOException {
        assertThat(extractMessage(("Subject: " + value).getBytes(StandardCharsets.ISO_8859_1)).headers)
                .containsExactly("subject=" + expected);
    }

    @Property(tries = 20, seed = "3")
    void decodesAnyBytesInEveryCharset(@ForAll byte[] content) throws IOException {
        String encoded = Base64.getEncoder().encodeToString(content);
        for (String name : Charset.availableCharsets().keySet()) {
            Recorder result = extractMessage(
                    "Subject: =?%s?B?%s?=\nContent-Type: text/plain; charset=%s\nContent-Transfer-Encoding: base64\n\n%s"
                            .formatted(name, encoded, name, encoded));
            assertThat(result.content.toByteArray()).isEqualTo(content);
        }
    }

    @Test
    void usesTheMetaCharsetOnlyIfThePartDeclaresNone() throws IOException {
        String html =
                "\n\n<META http-equiv=Content-Type content='text/html; charset=koi8-r'>да" + " ".repeat(2000) + "нет";
        assertThat(extractInReads(("Content-Type: text/html" + html).getBytes(Charset.forName("KOI8-R")), 7)
                        .getWords())
                .isEqualTo("да нет");
        assertThat(extractMessage("Content-Type: text/html; charset=utf-8" + html)
                        .getWords())
                .isEqualTo("да нет");
    }

    @Test
    void unfoldsFlowedTextAndCalendars() throws IOException {
        assertThat(extractMessage(
                                "Content-Type: text/plain; DelSp=Yes; format=flowed\n\n> sun \r\n> day  \r\nat\r\nnoon")
                        .getWords())
                .isEqualTo("> sunday at noon");
        assertThat(extractMessage("Content-Type: text/calendar\n\nA:x\\\r\n nsun\r\n\tday\\, c:\\\\n\r\nB:y")
                        .getWords())
                .isEqualTo("A:x sunday, c:\\n B:y");
    }

    @Test
    void walksAnEncodedAttachedMessage() throws IOException {
        String attached = "Subject: inner\n" + MULTIPART + "--a\nContent-Transfer-Encoding: base64\n\nd29yZA==\n--a--";
        Recorder result = extractMessage(MULTIPART
                + "--a\nContent-Type: message/rfc822\nContent-Transfer-Encoding: base64\n\n"
                + Base64.getMimeEncoder().encodeToString(attached.getBytes(UTF_8)) + "\n--a\n\nafter");
        assertThat(result.getWords()).isEqualTo("word after");
        assertThat(result.headers).contains("nested subject=inner");
    }

    @Test
    void readsFieldsAfterAnInvalidLineAndAByteOrderMark() throws IOException {
        Recorder result = extractMessage("\ufeffTo: a\nnot indented\nSubject: b\n\nbody");
        assertThat(result.headers).containsExactly("to=a", "subject=b");
        assertThat(result.getWords()).isEqualTo("not indented body");
    }

    @Test
    void skipsTheAttachmentsThatAnEarlierExtractionLocated() throws IOException {
        String attachment = "--a\r\nContent-Type: image/png\r\n\r\n" + "-x\r\n".repeat(Body.CHUNK_SIZE_BYTES);
        byte[] message = (MULTIPART + attachment + attachment + "--a\r\n\r\nfooter\r\n\r\n--a--").getBytes(UTF_8);
        List<Long> offsets = MimeExtractor.extractMessage(Body.wrap(message), new Recorder());
        CountingBody body = new CountingBody(message);
        assertThat(StructureParser.parseMessage(body, offsets))
                .isEqualTo(StructureParser.parseMessage(Body.wrap(message), List.of()));
        assertThat(body.readIndexes).containsExactly(0, 4, 8);
    }

    @ParameterizedTest
    @CsvSource({"--a--,true", "--a--||,true", "'',true", "--a--|epilogue,false", "--a||footer,false", "--a|X: y,false"})
    void findsTheEndOfTheTextOnlyIfNoneFollowsTheAttachment(String suffix, boolean hasTextEnd) throws IOException {
        String prefix = MULTIPART + "--a\n\ntext\n--a\nContent-Type: image/png\n\n";
        byte[] message = (prefix + "x\n".repeat(10_000) + suffix.replace('|', '\n')).getBytes(UTF_8);
        assertThat(MimeExtractor.findTextEnd(MimeExtractor.locateAttachments(Body.wrap(message))))
                .isEqualTo(hasTextEnd ? prefix.length() : Long.MAX_VALUE);
    }

    @Test
    void decodesQuotedPrintableAndKeepsInvalidEscapes() throws IOException {
        assertThat(extractMessage(
                                "Content-Transfer-Encoding: quoted-printable\n\ncaf=C3=a9 so=\r\nft li= \nne a=zz b=4x c= d")
                        .getWords())
                .isEqualTo("café soft line a=zz b=4x c= d");
    }

    @Test
    void convertsHtmlToVisibleTextAndLinks() throws IOException {
        Recorder result = extractMessage("""
                Content-Type: text/html

                <!DOCTYPE html><STYLE>p {color: red}</Style><p>v<b>ia</b><!-- a > b -->gra</p><td>caf&eacute;&#32;&#x4e2d;
                <script>if (a<b) hidden()</script><a title="x>y href=z" HREF = 'http://a.test/?a&amp;b'>link</a><br/>1 < 2 AT&T
                <img src=http://b.test/i.png>&#99999999999; &amp""");
        assertThat(result.getWords()).isEqualTo("viagra café 中 link 1 < 2 AT&T &#99999999999; &");
        assertThat(result.links).containsExactly("http://a.test/?a&b", "http://b.test/i.png");
    }

    @Test
    void classifiesTagsByTheirWholeNames() throws IOException {
        assertThat(extractMessage("""
                        Content-Type: text/html; charset=utf-8

                        a<STRIKE>b</strike/>c<strikeout>d<strongest x>e<bš>f<B title='>' lang="ļ>">gļhľi""").getWords()).isEqualTo("abc d e fgļhľi");
    }

    @Test
    void walksNestedPartsWithoutClosingDelimiter() throws IOException {
        Recorder result = extractMessage(MULTIPART + """
                --a
                Content-Type: multipart/alternative; boundary=ab

                --ab

                one
                --abc
                --a
                Content-Type: message/rfc822

                Subject: inner

                two
                --a
                Content-Type: application/pdf
                Content-Disposition: attachment; filename*0*=utf-8''r%C3; filename*1*=%A9.pdf

                binary
                --a--
                footer
                """);
        assertThat(result.getWords()).isEqualTo("one --abc two footer");
        assertThat(result.headers).contains("nested subject=inner");
        assertThat(result.parts).extracting(MimePart::fileName).containsExactly("", "", "ré.pdf", "");
    }

    @Test
    void readsBrokenStructureAsText() throws IOException {
        assertThat(extractMessage(MULTIPART + "--other\r\n\r\nword").getWords()).isEqualTo("--other word");
        assertThat(extractMessage("Content-Type: multipart/mixed\n\nword").getWords())
                .isEqualTo("word");
        assertThat(extractMessage("Subject: a\nno empty line").getWords()).isEqualTo("no empty line");
        assertThat(extractMessage("").getWords()).isEmpty();
    }

    @Test
    void keepsTextPastTheDepthAndFieldLimits() throws IOException {
        assertThat(extractMessage(IntStream.range(0, 10_000)
                                        .mapToObj(depth -> "Content-Type: multipart/mixed; boundary=b%d\n\n--b%d\n"
                                                .formatted(depth, depth))
                                        .collect(Collectors.joining())
                                + "\nword")
                        .getWords())
                .endsWith("word");
        byte[] message = ("To: " + "a@b.test,\r\n ".repeat(100_000) + "c\r\nSubject: s\r\n\r\nword").getBytes(UTF_8);
        Recorder result = extractMessage(message);
        assertThat(result.headers).hasSize(2).endsWith("subject=s");
        assertThat(result.headers.getFirst()).hasSizeLessThan(HeaderParser.MAX_FIELD_BYTES);
        assertThat(extractInReads(message, 1000).listEvents()).isEqualTo(result.listEvents());
    }

    @Property(tries = 100, seed = "1")
    void decodesAnyBase64Content(@ForAll byte[] content, @ForAll @IntRange(min = 1, max = 80) int lineLength)
            throws IOException {
        String encoded = Base64.getEncoder().encodeToString(content).replaceAll(".{" + lineLength + "}", "$0\r\n");
        assertThat(extractMessage("Content-Transfer-Encoding: base64\n\n" + encoded)
                        .content
                        .toByteArray())
                .isEqualTo(content);
    }

    @Property(tries = 100, seed = "4")
    void decodesLongBase64WithAnIrregularByte(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] content = new byte[random.nextInt(1, 30_000)];
        random.nextBytes(content);
        StringBuilder encoded = new StringBuilder(Base64.getMimeEncoder().encodeToString(content));
        encoded.insert(random.nextInt(encoded.length()), " *\r\n".charAt(random.nextInt(4)));
        assertThat(extractMessage("Content-Transfer-Encoding: base64\n\n" + encoded)
                        .content
                        .toByteArray())
                .isEqualTo(content);

        encoded.setCharAt(random.nextInt(encoded.length()), "=*".charAt(random.nextInt(2)));
        byte[] message = ("Content-Transfer-Encoding: base64\n\n" + encoded).getBytes(UTF_8);
        assertThat(extractMessage(message).content.toByteArray())
                .isEqualTo(extractInReads(message, 30).content.toByteArray());
    }

    @Property(tries = 500, seed = "5")
    void scansHtmlInOneChunkAsInSingleCharacters(@ForAll long seed) throws IOException {
        List<String> fragments =
                List.of("<a", "<img", "<p", "</b", " href=", " src=", "=", "\"", "'", " ", ">", ">", "x", "я", "&amp;");
        byte[] message = new SplittableRandom(seed)
                .ints(300, 0, fragments.size())
                .mapToObj(fragments::get)
                .collect(Collectors.joining("", "Content-Type: text/html; charset=utf-8\n\n", ""))
                .getBytes(UTF_8);
        assertThat(extractMessage(message).listEvents())
                .isEqualTo(extractInReads(message, 1).listEvents());
    }

    @Property(tries = 150, seed = "2")
    void yieldsTheSameEventsFromMemoryAndFromAStream(
            @ForAll("generateFragments") String fragments, @ForAll @IntRange(min = 1, max = 40) int readSizeBytes)
            throws IOException {
        byte[] message = (MULTIPART + fragments.repeat(1 + 80_000 / fragments.length())).getBytes(UTF_8);
        assertThat(extractInReads(message, readSizeBytes).listEvents())
                .isEqualTo(extractMessage(message).listEvents());
        assertThat(StructureParser.parseMessage(new CountingBody(message), List.of()))
                .isEqualTo(StructureParser.parseMessage(Body.wrap(message), List.of()));
    }

    @Provide
    Arbitrary<String> generateFragments() {
        return Arbitraries.of(
                        "\n--a\n",
                        "\n--a\nContent-Type: text/html\n\n",
                        "\n--a\nContent-Transfer-Encoding: base64\n\n",
                        "\n--a\nContent-Transfer-Encoding: quoted-printable\nContent-Type: text/html\n\n",
                        "\n--a\nSubject: =?",
                        "\n--a\nContent-Type: text/calendar\n\n",
                        "\n--a\nContent-Type: text/plain; format=flowed; delsp=yes\n\n",
                        "\n--a\nContent-Type: message/rfc822\n\n",
                        "\n--a\nContent-Type: message/rfc822\nContent-Transfer-Encoding: quoted-printable\n\n",
                        "\\",
                        "x?Q?",
                        "utf-8?B?",
                        "?=",
                        "\n--a\nContent-Type: a/b; name*=",
                        "'",
                        "%",
                        "\r\n",
                        " ",
                        "-",
                        "=",
                        "=C3",
                        "word".repeat(60),
                        "é😀",
                        "<",
                        ">",
                        "<a href=",
                        "\"",
                        "<!--",
                        "-->",
                        "<style>",
                        "</style>",
                        "&",
                        "amp",
                        "#65",
                        ";")
                .list()
                .ofMinSize(20)
                .ofMaxSize(80)
                .map(fragments -> String.join("", fragments));
    }

    private static Recorder extractMessage(String message) throws IOException {
        return extractMessage(message.getBytes(UTF_8));
    }

    private static Recorder extractMessage(byte[] message) throws IOException {
        Recorder recorder = new Recorder();
        MimeExtractor.extractMessage(Body.wrap(message), recorder);
        return recorder;
    }

    private static Recorder extractInReads(byte[] message, int readSizeBytes) throws IOException {
        Recorder recorder = new Recorder();
        MimeExtractor.extractStream(
                new ByteArrayInputStream(message) {
                    @Override
                    public synchronized int read(byte[] buffer, int offset, int length) {
                        return super.read(buffer, offset, Math.min(length, readSizeBytes));
                    }
                },
                0,
                recorder,
                new PartDecoder());
        return recorder;
    }
}

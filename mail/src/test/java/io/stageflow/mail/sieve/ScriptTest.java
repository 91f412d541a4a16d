package io.stageflow.mail.sieve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.DecodedMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptTest {
    private static final Path DOVECOT_TESTER = Path.of("/usr/bin/sieve-test");
    private static final String REQUIREMENTS =
            Extensions.listNames(false).stream().collect(Collectors.joining("\", \"", "require [\"", "\"];\n"));
    private static final String SENDER = "bob+news@example.org";
    private static final String RECIPIENT = "ann+shop+1@example.test";
    private static final String MESSAGE = """
            Received: from a by b; Tue, 5 Jan 2027 23:30:15 -0500
            Received: from c by a; Tue, 5 Jan 2027 23:29:00 -0500
            From: =?UTF-8?Q?M=C3=BCller=2C_Bob?= <Bob@Example.ORG>
            To: ann+shop@example.test, "Lee, C" <carl@example.net> (home)
            Cc: team: dora@example.com, eve@example.com;
            Subject: [acme-users] =?ISO-8859-1?Q?Gr=FC=DFe?=
             from a*b
            Date: Tue, 5 Jan 2027 23:28:00 -0500
            X-Empty:
            X-Priority: 10 (low)
            Content-Type: multipart/mixed; boundary=x

            --x
            Content-Type: text/plain; charset=iso-8859-1
            Content-Transfer-Encoding: quoted-printable

            The caf=E9 is op=
            en.
            --x
            Content-Type: text/html

            <p>An <b>invoice</b></p>
            --x
            Content-Type: application/octet-stream
            Content-Transfer-Encoding: base64

            c2VjcmV0IHdvcmQ=
            --x--
            """.replace("\n", "\r\n");

    /** Each line has a result and a test. */
    private static final List<String> TESTS = """
            true header :contains "SUBJECT" "grüße FROM"
            false header :comparator "i;octet" :contains "subject" "FROM"
            false header :contains "subject" "GRÜ"
            true header :is "x-empty" ""
            true header :contains "x-empty" ""
            false header :contains "x-absent" ""
            true header ["x-absent", "x-priority"] ["a", "10 (LOW)"]
            true header :matches "subject" "[*] *a\\\\*b"
            false header :matches "subject" "*a\\\\*"
            true header :matches "x-priority" "1? (*)"
            false header :matches "x-priority" "10"
            false header :matches "x-priority" "10 (low)?"
            true header :matches "x-priority" "*10 (low)**"
            false header :matches "x-priority" "10 (l*low)"
            true header :regex "subject" "^\\\\[[a-z-]+] .* FROM"
            true header :regex "subject" "\\\\<acme{,2}-users\\\\>"
            false header :regex "subject" "\\\\<cme"
            true header :regex "from" "[\\\\<]bob"
            false header :regex :comparator "i;octet" "subject" "FROM"
            true header :regex "from" "[[:lower:]]+ <b[A-Z]B@\\\\S+g>$"
            false header :regex "subject" "\u1C80"
            true exists ["from", "X-Empty"]
            false exists ["from", "x-absent"]
            true address "from" "bob@example.org"
            false address :contains "from" "Müller"
            true address :domain :comparator "i;octet" "from" "Example.ORG"
            true address :localpart "to" "carl"
            true address :is "cc" "eve@example.com"
            false address :contains "cc" "team"
            true address :user "to" "ann"
            true address :detail "to" "shop"
            false address :detail :matches "from" "*"
            true address :count "eq" :comparator "i;ascii-numeric" ["to", "cc"] "4"
            true envelope :detail "to" "shop+1"
            true envelope :user "FROM" "bob"
            false envelope :domain "to" "example.org"
            true header :count "ge" :comparator "i;ascii-numeric" "received" "2"
            true header :count "eq" :comparator "i;ascii-numeric" "x-absent" "0"
            true header :value "gt" :comparator "i;ascii-numeric" "x-priority" "009"
            false header :value "gt" "x-priority" "9"
            true header :value "gt" :comparator "i;ascii-numeric" "subject" "99999999999999999999999"
            false header :value "ne" "x-absent" "a"
            true size :over 100
            false size :over 1K
            true size :under 1m
            true body :contains "café is open"
            true body :text :contains "an invoice"
            false body :text :contains "<b>"
            false body :text :contains "secret"
            false body :contains "acme-users"
            true body :content "text/html" :contains "<b>"
            true body :content "text" :contains "café"
            false body :content "text/plain" :contains "invoice"
            true body :content "application" :contains "secret word"
            true body :raw :contains "caf=E9"
            false body :raw :contains "X-Priority"
            true date :originalzone "date" "date" "2027-01-05"
            true date :zone "+0100" "received" "iso8601" "2027-01-06T05:30:15+01:00"
            true date :originalzone "date" "zone" "-0500"
            true date :zone "+0000" "date" "weekday" "3"
            true date :zone "+0000" "date" "julian" "61411"
            false date :matches "subject" "year" "*"
            true currentdate :value "ge" "date" "2020-01-01"
            true string :matches "${absent}x" "?"
            true string :count "eq" ["", "a"] "1"
            true mailboxexists "INBOX"
            false mailboxexists ["INBOX", "absent"]
            true allof (true, not false, anyof (false, TRUE))
            false hasflag "\\\\Seen"
            """.lines().toList();

    private static Actions runScript(String script, String message) {
        return Script.compileScript(UTF_8.encode(script), /* canSend= */ true)
                .computeActions(
                        new Script.Input(
                                new DecodedMessage(new byte[0], Body.wrap(message.getBytes(UTF_8)), List.of()),
                                SENDER,
                                RECIPIENT,
                                Instant.parse("2027-01-06T04:31:00Z"),
                                "INBOX"::equals),
                        Script.MAX_STEP_COUNT,
                        _ -> {});
    }

    /** Describes each store as its folder and its flags. */
    private static String describeStores(String commands) {
        return runScript(REQUIREMENTS + commands, MESSAGE).stores().stream()
                .map(store -> (store.folderName() == null ? "keep" : store.folderName())
                        + (store.flags().isEmpty() ? "" : store.flags()))
                .collect(Collectors.joining(" "));
    }

    private static String getCondition(String line) {
        return line.substring(line.indexOf(' ') + 1);
    }

    @Test
    void testsHaveTheResultsOfTheirSpecifications() {
        assertThat(TESTS)
                .allSatisfy(line -> assertThat(describeStores("if " + getCondition(line) + " { discard; }"))
                        .isEqualTo(line.startsWith("true") ? "" : "keep"));
    }

    @Test
    void dovecotHasTheSameResults(@TempDir Path directory) throws IOException, InterruptedException {
        assumeTrue(Files.isExecutable(DOVECOT_TESTER), "dovecot-sieve is not installed");
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        Path script = Files.writeString(
                directory.resolve("script"),
                IntStream.range(0, TESTS.size())
                        .mapToObj(index ->
                                "if %s { fileinto \"T%d\"; }\n".formatted(getCondition(TESTS.get(index)), index))
                        .collect(Collectors.joining("", REQUIREMENTS, "")));
        Path configuration = Files.writeString(directory.resolve("dovecot.conf"), """
                mail_uid = nobody
                mail_gid = nogroup
                mail_location = maildir:%s/mail
                plugin {
                  sieve_max_actions = 0
                }
                """.formatted(directory));
        Path message = Files.writeString(directory.resolve("message"), MESSAGE);
        ProcessBuilder command = new ProcessBuilder(
                DOVECOT_TESTER.toString(),
                "-c",
                configuration.toString(),
                "-f",
                SENDER,
                "-a",
                RECIPIENT,
                "-r",
                RECIPIENT,
                script.toString(),
                message.toString());
        command.environment().put("HOME", directory.toString());
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(Pattern.compile("folder: T([0-9]+)")
                        .matcher(output)
                        .results()
                        .map(match -> TESTS.get(Integer.parseInt(match.group(1)))))
                .containsExactlyElementsOf(
                        TESTS.stream().filter(line -> line.startsWith("true")).toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            keep            | /* nothing */
            a               | fileinto "a";
            a keep          | fileinto :copy "a";
            a keep          | fileinto "a"; discard; keep; fileinto "a";
            b               | if false { fileinto "a"; } elsif true { fileinto "b"; stop; } else { keep; } keep;
            c               | IF FALSE {} ElsIf false {} else { FileInto "c"; }
            keep[b, \\Seen] | addflag ["a b", "\\\\Seen"]; addflag "\\\\SEEN"; removeflag "A";
            a[x] b c[z]     | setflag "x"; fileinto "a"; fileinto :flags "" "b"; fileinto :flags "y" "c"; fileinto :flags "z" "c";
            a[x, y]         | addflag "v" "x"; addflag "v" "y"; if hasflag :is "v" "q Y" { fileinto :flags "${v}" "a"; }
            acme-users/a*b  | if header :matches "subject" "[*]*from *" { fileinto "${1}/${3}${4}"; }
            0-1-(low)       | if header :matches "x-priority" "?*? *" { fileinto "${3}${2}-${01}-${4}"; }
            users           | if header :regex "subject" "-([a-z]+)(x)?" {} if header :matches "to" "no*" {} fileinto "${1}${2}";
            Bob-3-a\\*      | set :upperfirst :lower "A" "BOB"; set :length "b" "${a}"; set :quotewildcard "c" "a*"; fileinto "${a}-${B}-${c}";
            ${}${a.}$x      | set "a" "x"; fileinto "${}${a.}$${a}";
            a"b\\n          | fileinto "a\\"b\\\\\\n";
            """)
    void commandsSelectFoldersAndFlags(String expected, String commands) {
        assertThat(describeStores(commands)).isEqualTo(expected);
    }

    @Test
    void lineEndsAndAByteOrderMarkChangeNothing() {
        String script = "require \"vacation\"; # a\nvacation :days 0 TEXT: # b\n..one\n\n.two\n.\n; # c";
        for (String variant : List.of(script, "\uFEFF" + script.replace("\n", "\r\n"), script.replace("\n", "\r"))) {
            Actions.Vacation vacation = runScript(variant, MESSAGE).vacation();
            assertThat(vacation.reason()).isEqualTo(".one\r\n\r\n.two\r\n");
            assertThat(vacation.period()).isEqualTo(Duration.ofDays(1));
        }
        assertThat(runScript("require \"vacation\"; vacation text:\n.\n;", MESSAGE)
                        .vacation()
                        .reason())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            keep                                  | expected ';', but found the end of the script
            keep stop;                            | a semicolon may be missing
            if true { keep;                       | expected '}'
            }                                     | expected a name, but found '}'
            fileinto "a";                         | needs require "fileinto"
            require "reject";                     | the extension "reject" is not supported
            keep; require "copy";                 | must precede all other commands
            else { keep; }                        | does not follow an if
            if true {} else {} else {}            | does not follow an if
            if true;                              | expected a block
            if (true) {}                          | expected one test
            if anyof true {}                      | expected tests in parentheses
            if header :is :contains "a" "b" {}    | more than one match type
            if header "a" {}                      | expected a string for the keys
            if header :over "a" "b" {}            | the tag :over is unknown
            if size 1 {}                          | either :over or :under
            if size :over 9999999999999999G {}    | the number exceeds
            if exists "a {}                       | no closing quote
            if exists [] {}                       | expected a string
            redirect "a b@example.org";           | is not an address
            redirect ["a@example.org"];           | but found a list
            require "regex"; if header :regex "a" "(" {}                    | regular expression is invalid
            require "regex"; if header :regex "a" "((a{99}){99}){99}" {}    | too many repetitions
            require "regex"; if header :regex "a" "(?i)a" {}                | has the flag i
            require "variables"; set "1" "a";                               | not a variable name
            require "date"; if currentdate "century" "21" {}                | not a date part
            """)
    void errorNamesItsLineAndCause(String script, String expectedMessage) {
        assertThatThrownBy(() -> runScript("/* a\n b */\n" + script, MESSAGE))
                .isInstanceOf(SieveException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void sendingNeedsASmarthost() {
        for (String script : List.of("if false { redirect \"a@example.org\"; }", "require \"vacation\";")) {
            assertThatThrownBy(() -> Script.compileScript(UTF_8.encode(script), /* canSend= */ false))
                    .hasMessageContaining("smtp.smarthost is not set");
        }
        assertThat(runScript("redirect \"Ann <a@example.org>\"; redirect \"A@example.org\";", MESSAGE))
                .isEqualTo(new Actions(List.of(), List.of("a@example.org"), null));
    }

    @Test
    void limitsEndAScript() {
        String largeMessage = "Subject: a\r\n\r\n" + "a".repeat(4 << 20);
        assertThatThrownBy(() -> describeStores("if " + "not ".repeat(30_000) + "true {}"))
                .hasMessageContaining("nested");
        assertThatThrownBy(() -> describeStores("#".repeat(Script.MAX_SIZE_BYTES)))
                .hasMessageContaining("exceeds");
        assertThatThrownBy(() -> Script.compileScript(ByteBuffer.wrap("# é".getBytes(ISO_8859_1)), true))
                .hasMessageContaining("UTF-8");
        assertThatThrownBy(() -> describeStores("set \"a\" \"${a}x\"; fileinto \"${a}\";".repeat(33)))
                .hasMessageContaining("more than 32 folders");
        for (String test : List.of(":contains \"" + "a".repeat(9999) + "b\"", ":regex \"(a|aa){100}b\"")) {
            assertThatThrownBy(() -> runScript(REQUIREMENTS + "if body " + test + " {}", largeMessage))
                    .hasMessageContaining("steps");
        }
        assertThat(describeStores("set \"a\" \"x\";" + "set \"a\" \"${a}${a}\";".repeat(60)
                        + "set :length \"b\" \"${a}\"; fileinto \"${b}\";"))
                .isEqualTo("4096");
    }

    /** RFC 5173 5.2. */
    @Test
    void bodyTestSeesContainers() {
        String message = """
                Content-Type: multipart/mixed; boundary=b

                --b
                Content-Type: message/rfc822

                Subject: inner

                text
                --b--
                """.replace("\n", "\r\n");
        assertThat(List.of(
                        "\"message/rfc822\" :contains \"subject: inner\"",
                        "\"multipart/mixed\" :contains \"\"",
                        "\"message\" :contains \"text\"",
                        "\"multipart/signed\" :contains \"\""))
                .map(test -> runScript(REQUIREMENTS + "if body :content " + test + " { discard; }", message)
                        .stores()
                        .isEmpty())
                .containsExactly(true, true, false, false);
    }

    @Test
    void wildcardsMatchLikeARegularExpression() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 3000; index++) {
            String key = drawText(random, "ab*?");
            String value = drawText(random, "ab");
            var expected = Pattern.compile(key.replace("?", "(.)").replace("*", "(.*?)"))
                    .matcher(value);
            assertThat(new WildcardPattern(key, true, Collation.OCTET, new Execution(null, Script.MAX_STEP_COUNT))
                            .matchValue(value))
                    .as("key=%s value=%s", key, value)
                    .isEqualTo(
                            expected.matches()
                                    ? IntStream.rangeClosed(0, expected.groupCount())
                                            .mapToObj(expected::group)
                                            .toList()
                                    : null);
        }
    }

    @Test
    void editedScriptThrowsNothingButASieveException() {
        SplittableRandom random = new SplittableRandom(2);
        int validCount = 0;
        for (int index = 0; index < 5000; index++) {
            StringBuilder script = new StringBuilder(
                    "if " + getCondition(TESTS.get(random.nextInt(TESTS.size()))) + " { set \"a\" text:\nb\n.\n; }");
            int start = random.nextInt(script.length());
            script.replace(start, start + random.nextInt(4), drawText(random, "\"\\[]{}():;,#/*$1a \n"));
            try {
                describeStores(script.toString());
                validCount++;
            } catch (SieveException failure) {
                assertThat(failure).hasMessageStartingWith("line ");
            }
        }
        assertThat(validCount).isBetween(100, 4000);
    }

    private static String drawText(SplittableRandom random, String alphabet) {
        return random.ints(random.nextInt(7), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}

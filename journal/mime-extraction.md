# MIME extraction and the signature scan

Scoring and indexing both decode every message. The budget for the whole score stage was 40 µs per corpus message, and
earlier microbenchmarks had mime4j's parser at 21-40 µs, Lucene's HTML filter at 65 µs and jsoup at 340 µs.

So the loops that touch every byte are ours: the search for delimiters (eight bytes per step, none in a single-part
message), the transfer decoders and an HTML state machine. Libraries do what is rare or table-driven: the JDK
and ICU for charsets, NekoHTML for their labels, jsoup for entity names. Extraction takes 9-16 µs, depending on the
host's load. A property test checks that the result does not depend on read sizes, which search needs (I12).

## One parser

IMAP had a second parser, for offsets. The two disagreed on where a header ends, on RFC 2231 boundaries and on their limits,
so a client could display a subject that search did not find. `MimeParser` now finds fields and delimiters, and two
subclasses decode content or record offsets.

| Question | Options | Choice |
|---|---|---|
| A header line that is no field | It ends the header (Postfix), which hides later fields. It is skipped (Dovecot), which hides a body without an empty line from scoring | The header continues, and the line also counts as text |
| Parameters | mime4j decodes encoded words in quoted values, which made BODYSTRUCTURE invalid. The guess that its lower-level `parseValue` does not was wrong; comparing old and new output on the corpus showed it | Our tokenizer, shared with addresses |
| Encoded words | mime4j drops the end of unpadded base64, and 8-bit bytes | Our transfer decoders; mime4j is gone |
| A backslash before a letter in a quoted string | An escape, as in RFC 5322, turned two Windows paths of the corpus into one word each | It stays |

The extracted text changed for 13 of the 6,046 corpus messages, most of them through a charset in HTML. Extraction took 14.3, 15.7 and
15.2 µs before, and 15.7, 15.1 and 15.0 µs after (alternating runs, medians of 40 passes, thread CPU time on a busy host).

## Signatures

Hyperscan is x86-only native code. An Aho-Corasick automaton for 10,000 signatures has about 700,000 states and one
dependent load per byte; it was not built. The scan instead reads every eighth 8-byte window and tests it in a 128 KiB
Bloom filter.

| Verification of a filter hit | Stage with 2 signatures | With 10,000 |
|---|---|---|
| Binary search in a sorted array, three filter bits | 29-30 µs | 49 µs |
| Hash table, four filter bits (changed together) | 33 µs | 35 µs |

The guess that hits were too rare for their cost to matter was wrong. The signatures are random bytes; real ones that
share windows with ordinary text would cause more verifications. Figures are thread CPU time on a shared host.

On a busy node the scan took 44 µs per `inbound` message, probably because other work evicts the filter from the cache.
Doubling the filter removed the verifications from the profile, and the lookups grew by as much. A separate filter for
ASCII windows then gave 24 µs (`corpus`: 12 to 3). Random signatures have few such windows, so a real set will gain less.

## Unknown charsets

`Charset.forName` searches the class path for each unknown name, which showed in a profile as milliseconds per encoded
word. A cache would still pay that for each new name, so names now resolve in a table built once.

The JDK lacks UTF-7 and many labels of the WHATWG Encoding Standard.

| Option | Result |
|---|---|
| jutf7 for UTF-7 | A property test made it throw on an 8-bit byte |
| ICU as a provider, and a table of all installed charsets | Listing them takes 486 ms and 21 MB, against 72 ms and 0.7 MB without ICU |
| Ask ICU for each label that the standard lacks | It loads the charset on each call: 11 to 42 µs per byte of a message with many such parts. It also resolves `cp932` to GBK |
| A table of the standard's labels, and of the aliases of its charsets and 19 others (chosen) | 200 ms once; under 0.12 µs per byte on those messages |

## Left

Word hashing is 22% of the stage. A base64 attachment costs 2-3 ns per byte with its scan. The JDK's vectorized decoder
rejects damaged input, so it would need a second path; not tried.

## Scanning in blocks

Thread CPU µs per message, with 10,000 signatures and the builds [alternating in one JVM](cpu-per-message.md#legitimate-mail).
Verdict headers and index ranges were identical for 6,000 messages of each mix. The changes in a row were measured together.

| Changes | Legitimate `inbound`: score; index | `corpus`: score; index |
|---|---|---|
| Base64 through the JDK's intrinsic. Words hashed eight bytes at a time. HTML searched with `String.indexOf`. A link's host checked once. ASCII text searched for ASCII signatures only, at their own stride | 138 to 84; 119 to 117 | 31.4 to 26.3; 48.6 to 48.7 |
| A signature probe without a call in its loop, with a rotated bit pattern. No tag for short terms | 84 to 78; 121 to 118 | 31.5 to 29.6; 58.9 to 56.9 |
| Line starts searched in 2 KiB blocks. Texts between links joined | 100 to 95; 156 to 152 | 32.0 to 32.0; 56.8 to 58.9 |

The second row's builds also differ in the index's header columns, so only their verdicts were compared.
`String.indexOf` gained the index nothing, because these tags are short. The third row included a case-folding loop that was split for the
compiler's vectorizer; it showed no gain in the profile and was removed.

| Nanoseconds per KB, AVX-512 | Eight bytes per step | Blocks without an early exit | Vector API |
|---|---|---|---|
| Search for LF and a dot | 83 | 17 | 17 |
| Signature probe at a stride of 8 | 221 | Not tried | 131, with a gather |

The compiler vectorizes the first search by itself. The gather would save about 2 µs per message, and needs an incubator module, which prints a
warning at every start. The Vector API is not used.

Hashing the first eight bytes of all words without a branch, and the long words in a second pass, was 2% slower in three rounds (97, 81
and 112 µs against 99, 83 and 115). The guess that the branch on a word's length was expensive was wrong.

## Limits of the scorer's decoder

Scoring and search use one decoder. It handles encoded words, RFC 2231 parameters, base64, quoted-printable, attached
messages, the JDK's charsets and HTML. Text with a missing or unknown charset is read as UTF-8, invalid bytes as
windows-1252, and a broken multipart as plain text.

| Limit | Beyond it |
|---|---|
| Header field: 64 KiB; HTML tag: 2,048 characters | The rest is ignored |
| Nested multiparts: 32; boundary: 200 bytes | The part is read as plain text |

The stored message is always complete.

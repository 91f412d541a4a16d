# Word boundaries in search

Conformance cases showed that word search missed text that a client displays, and that `C++` matched every word with a c.

| Problem | Rejected without a measurement | Chosen |
|---|---|---|
| `0042` in `INV0042` | Split the word: `INV0042` becomes a phrase, and its search reads bodies | The suffix is a further term, in body words of up to 24 bytes |
| `<span>a</span><span>b</span>` | Always or never split: style sheets decide, and editors also put markup inside words | The pieces and their concatenations are all terms |
| Punctuation in a query | Index punctuation | The words select candidates, and a scan checks the substring |
| `TEXT` finds less than `SUBJECT` | Index all suffixes of header words, which every delivery would pay for | `TEXT` also searches five header columns |

`IndexBenchmark`, 100,000 corpus messages in one mailbox, three alternating runs on a busy machine. The changes were measured together,
and with the shared MIME parser.

| | Before | After |
|---|---|---|
| Analysis per message | 63, 58, 58 µs | 57, 63, 60 µs |
| Bytes written per message | 829 | 847 |
| `TEXT 48213` | 0.5-0.7 ms | 47-50 ms |
| `FROM yahoo` | 11-13 ms | 15 ms |

`TEXT` pays for its complete answer: it is now linear in the mailbox, like `FROM`.

## One column

The five fields now share a column, in which a control byte ends each value and names its field. Three alternating runs on a
machine with no other work:

| 100,000 messages | Five columns | One column |
|---|---|---|
| `TEXT 48213` | 55, 32, 45 ms | 17, 22, 19 ms |
| `FROM yahoo` | 15, 9, 8 ms | 14, 26, 22 ms |
| Bytes written per message | 883 | 876 |

`FROM` loses, because it reads the other four fields too. That was accepted for the usual mailbox, whose messages lie far apart
in a segment: each costs a page read per column, whatever its length. That case was not measured.

`TEXT` stays far above its former 0.6 ms. Two designs were estimated and not built. Suffixes as terms would add about 15% to
indexing. A 256-bit trigram signature per message would reach about 4 ms, add 4% to the index, and add page reads to the usual mailbox.

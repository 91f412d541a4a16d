# MIME extraction and the signature scan

Scoring and indexing both decode every message. The budget for the whole score stage was 40 µs per corpus message, and
earlier microbenchmarks had mime4j's parser at 21-40 µs, Lucene's HTML filter at 65 µs and jsoup at 340 µs.

So the loops that touch every byte are ours: the search for delimiters (eight bytes per step, none in a single-part
message), the transfer decoders and an HTML state machine. Libraries do what is rare or table-driven: mime4j for
parameters and encoded words, the JDK for charsets, jsoup for entity names. Extraction takes 9-16 µs, depending on the
host's load. A property test checks that the result does not depend on read sizes, which search needs (I12).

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

## Left

Word hashing is 22% of the stage. A base64 attachment costs 2-3 ns per byte with its scan. The JDK's vectorized decoder
rejects damaged input, so it would need a second path; not tried.

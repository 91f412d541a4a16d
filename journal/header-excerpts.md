# Envelopes without body reads

## Problem

Each envelope was parsed from a body on another node. By calculation, the benchmark's session fetches 4.3 envelopes on 16 nodes and 7.5 on 300,
where each is a request of its own, and waits for the slowest.

## Options

| Option | Verdict |
|---|---|
| The replica sends only the header | Not built. The request, the disk read and the decompression remain |
| A cache | Not built. Most envelopes are fetched once |
| The formatted ENVELOPE in the record | Not built. It does not serve `HEADER.FIELDS`, and freezes the formatter's output |
| The raw fields in the record | Chosen. FETCH parses them as if they were the body, so there is one code path |
| BODYSTRUCTURE too | Not built. Scoring would have to count lines in every part |

Junk, appended mail and excerpts above 1 KiB have none.

## Gain

CPU µs per message of 20,000 corpus messages. Three nodes, or Dovecot 2.3.19 without its cache file, on the same three cores. The last three of
eight passes, without JIT compilers, and three passes of Dovecot:

| FETCH | Dovecot | a9e19d2 | With excerpts |
|---|---|---|---|
| `ENVELOPE` | 50-56 | 37-39 | 17-19 |
| Eight header fields | 41-54 | 42-45 | 15-22 |
| `ENVELOPE BODYSTRUCTURE` | 51-62 | 35-42 | 40-46 |
| The whole message | 25-30 | 36-43 | 44-46 |
| `FLAGS` | 1 | 4-5 | 4-5 |

On eight nodes of one host with `inbound` mail, a FETCH of four envelopes cost 508-544 µs from excerpts and 956-1,056 µs from bodies,
in the last three of eight alternations. That is 115 µs per envelope; the guess had been 200-330.

## Price

`state/` grew from 6 to 26 MB per node for about 77,000 corpus messages. Extraction takes 0.2-0.3% of the CPU.

Six nodes on one host at 1,600 legitimate messages/s, one profile each. A session there fetches only a few envelopes.

| Share of the CPU | Without | With |
|---|---|---|
| IMAP threads | 5.2% | 4.6% |
| Log reads | 2.0% | 1.7% |
| Event loop | 49.4% | 48.1% |
| Extraction and RocksDB writes | 0.7% | 1.1% |

Total CPU was 6% lower, but so was that of indexing, so the host had drifted. The net gain at that size is within the noise. About 2-3% is
calculated for 300 nodes, and was not measured.

Subjects and addresses are now in the Raft log and in RocksDB, which erasure had not covered. The log's retained segments now span a third of the
erasure period, and RocksDB's TTL compaction takes another third. It starts only after a flush, so an idle store writes one key first.

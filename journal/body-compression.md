# Compression of bodies

## Problem

zstd took 7% to 8% of a node's CPU, all on the event loop. Disk bytes must stay under 2.5 times the message bytes.

## In isolation

Thread CPU time per record, best of four passes. An `inbound` record averages 20.8 KB, in the mix before its text was
fitted to the corpus. A base64 record is a 260 KB chunk of an incompressible attachment.

| Codec | `corpus`: size; compress; decompress (µs) | `inbound` | Base64 |
|---|---|---|---|
| zstd 3 | 0.41; 24.0; 7.4 | 0.51; 81; 27 | 0.76; 220; 202 |
| zstd 1 | 0.42; 18.5; 7.3 | 0.52; 60; 25 | 0.76; 267; 241 |
| zstd -1 | 0.54; 13.7; 4.3 | 0.68; 45; 12 | 1.00; 27; 10 |
| zstd -5 | 0.63; 10.4; 3.6 | 0.73; 32; 9 | 1.00; 21; 9 |
| LZ4, native | 0.56; 9.8; 2.0 | 0.71; 28; 5 | 1.00; 11; 10 |
| LZ4, Java | 0.57; 32.8; 11.0 | 0.71; 53; 17 | 1.00; 137; 51 |

The plan was to skip attachments as incompressible. zstd takes a quarter off base64 at 1 µs per KB, a third of its cost
on text, so they are compressed too. A result that saves less than a sixteenth is discarded, which spares every reader.

## On running nodes

`bench peak --nodes 5 --pin`, one run each on one host; percent of all CPU samples.

| Codec | `corpus`: codec; write calls; disk bytes | `inbound` |
|---|---|---|
| zstd 1 | 4.9%; 3.1%; 2.04x | 5.2%; 7.1%; 1.34x |
| LZ4 | 2.9%; 4.6%; 2.49x | 2.8%; 7.1%; 1.69x |
| None | 0.7%; 5.7%; 3.66x | Not run |

LZ4 became the default on the isolated figures, which was premature. It saves 0.5% to 2.4% of the CPU, and costs a third
more disk space for as long as the mail is kept. zstd is the default again, and `body_compression` selects the others.

## Where it runs

A batch is compressed at once, on a worker if it has 32 KB and the node has more than one core. The first reader of a body
decompresses it. On one core that gained nothing: 4.4% before and 4.9% after for `corpus`, 6.2% and 5.2% for `inbound`. Its
purpose is to free the event loop of a larger node; that gain has not been measured.

## Base64

Half of the bytes of legitimate mail are base64. zstd only entropy-codes them, to 76%. Decoding gives 73%, the JDK does it with
vector instructions, and zstd then either finds real redundancy or gives up quickly. `ZstdCodec` decodes only groups of eight
regular lines, which encode back to the same bytes, and needs no knowledge of MIME.

Per message, 6,000 messages, with the builds [alternating in one JVM](cpu-per-message.md#legitimate-mail):

| Mail | Stored bytes | Compress, µs | Decompress, µs |
|---|---|---|---|
| Legitimate `inbound` | 21,026 to 20,480 | 100 to 84 | 51 to 34 |
| `corpus`, which has few attachments | 2,295 to 2,279 | 26.5 to 26.6 | 10.6 to 10.6 |

What remains is text. Other parameters, in another run:

| Level 1 with | `inbound`: bytes; compress µs | `corpus` |
|---|---|---|
| Defaults (chosen) | 20,480; 58.2 | 2,279; 21.1 |
| `minMatch` 6 | 20,497; 56.2 | 2,305; 21.1 |
| `minMatch` 7 | 20,618; 53.7 | 2,350; 19.7 |
| `minMatch` 7, `hashLog` 12 | 20,720; 51.3 | 2,359; 19.2 |

The last row saves about 0.5% of a node's CPU once, and takes 3.5% more space for real mail for as long as it is kept.

A profile may show zstd inside RocksDB's library. Both libraries export its symbols, and zstd-jni binds to whichever the class
loader finds first, which varies between starts. The two gave the same sizes and were within 4% in speed.

## Faster levels with Huffman coding

Negative levels skip bytes in the match search, and also leave literals uncoded. Forcing Huffman coding on was expected to keep most of the
ratio. Best of four passes over 2,000 legitimate messages without attachments, of 19.5 KB on average:

| Parameters | Bytes | Compress, µs |
|---|---|---|
| Level 1 (kept) | 6,413 | 52 |
| Level -1 | 8,682 | 46 |
| Level -3, Huffman, `minMatch` 7, `hashLog` 12 | 7,009 | 40 |
| The same at level -6 | 7,613 | 34 |

Each 1% of a node's CPU would cost 10% or more of the text's disk space.

## Parameters within a few percent

A second sweep asked what a few percent of space would buy. Each cell is the change of the size, and of the CPU time of compression, from one alternating run.
Huffman coding is forced on. Decompression gained at most 10%.

| `minMatch`; `hashLog`; `targetLength` | Plain `inbound` text | Its HTML | `corpus` up to 8 KiB | Above |
|---|---|---|---|---|
| 7; 14; 0 | +2.5%; -15% | +0.8%; -2% | +3.5%; -8% | +2.1%; -6% |
| 7; 13; 0 | +3.2%; -18% | +1.4%; -6% | +3.5%; -11% | +2.5%; -9% |
| 6; 13; 2 | +3.0%; -15% | +2.0%; -11% | +3.4%; -10% | +2.6%; -10% |
| 7; 13; 2 | +5.9%; -24% | +3.6%; -15% | +4.9%; -14% | +4.4%; -14% |
| 7; 13; 3 | +9.5%; -29% | +7.0%; -18% | +9.1%; -20% | +8.4%; -18% |

`minMatch` 7 from 8 KiB on was built. It saved 6 µs per legitimate message for 0.6% more bytes, and passed its tests. It was removed, because it is unsafe on a node:
zstd-jni creates the context and sets the level through the foreign function API, which may bind to RocksDB's zstd, but `setMinMatch` and its siblings use JNI.
One version of zstd would then write to the structure of another. The disassembled classes showed that; no failure was observed.
A binding of our own would avoid it, for about 0.4% of a message's CPU.

## Less effort under saturation

In an overload zstd was the largest single cost: 110 of 660 µs on a local node. Space is paid for as long as mail is kept, but CPU is scarce only while a node is saturated.
A node above 75% of its CPU now uses faster parameters, through a binding of our own for three functions. Bytes and µs per message without attachments, alternating in one process:

| `minMatch`; `hashLog`; `targetLength` | `inbound`, 19.7 KB | `corpus` up to 8 KiB | Above |
|---|---|---|---|
| Level 1 | 6,447; 69 | 1,620; 16.4 | 7,100; 63 |
| 7; 12; 2 | 6,832; 55 | 1,693; 13.9 | 7,474; 54 |
| **7; 11; 5 (chosen)** | 7,409; 45 | 1,847; 11.7 | 8,282; 46 |
| 7; 11; 16 | 8,988; 38 | 2,142; 9.4 | 9,700; 38 |
| Huffman coding alone | 12,360; 29 | 2,383; 7.0 | 13,115; 26 |
| LZ4 | 9,540; 50 | 2,160; 7.4 | 9,613; 44 |

Sending a byte and writing it twice costs an estimated 3-6 ns, so the rows below the chosen one gain nothing. The corpus, which chose nothing here, grows by 14-17%.
[On nodes](summaries.md#on-nodes), six pairs saved 11%, 2.9%, 2.7%, 1.7%, 1.7% and -0.6% of the CPU; the first was disturbed. The log of `inbound` mail grew by 3-5%.
Random bytes cost 0.2 µs per KB at any level, so attachments needed no path of their own.

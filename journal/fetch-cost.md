# The cost of FETCH

Each FETCH of a part parsed the whole message, so downloading an attachment in ranges was quadratic. FETCH also read a large
message once more in advance, to find a lost chunk before the response began, and built all items before it wrote one.

An appended message of 25 MB with one attachment, on three local nodes of a busy machine. Record reads are exact; CPU seconds
are the sum over the nodes, from single runs.

| Record reads; CPU s | BODYSTRUCTURE and a preview | The attachment | It in ranges of 256 KiB |
|---|---|---|---|
| Before | 96; 0.55 | 418; 1.79 | 9,206; 29.1 |
| Structure cache, whole chunks without a copy, no read in advance (changed together) | 95; 0.25 | 94; 0.17 | 279; 0.94 |
| And attachment offsets in the mailbox record | 2; 0.11 | 94; 0.37 | 279; 1.43 |

A range costs three reads: the record that lists the chunks, and the two chunks that it overlaps.

## Where the structure is kept

| Option | Verdict |
|---|---|
| The formatted ENVELOPE and BODYSTRUCTURE in the mailbox record | Not built: several times the record's 100 bytes, on three replicas, for mail that may never be read |
| The last structure in each session | Not built: webmail uses a new connection for each part |
| A cache per node | Chosen. It serves any message, but not the first FETCH |
| The offsets of large attachments, from the scorer's pass | Chosen. A few bytes, only for messages that have one. The parser skips these ranges and remains the only judge of structure |

The offsets replace the number of the final attachment, which the index used. That number depended on the parser's version, so
an index rebuilt with old numbers could have stopped before some text.

## A lost chunk

A literal cannot report an error. Padding it would give the client wrong content to cache. FETCH waits for the first two chunks of a
range, and closes the connection if a later one fails. The node remembers a permanent loss and reads that body in advance from then on, so
a client's retry gets the other messages and `NO [CORRUPTION]`.

## Left

[Reader sessions](reader-sessions.md) covers the cost of headers. Windows of 1 MiB do not overlap, so a long FETCH waits
for one round trip per window.

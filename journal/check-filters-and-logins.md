# Check of filters, searches of recent mail, and token logins

The checker wrote none of this code. All runs used the packaged build, with three or four nodes on one shared host and data on tmpfs, so
they say nothing about power loss, and their times are rough.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| `smtp.smarthost` forwards mail | Start a node | **Failed**, see below |
| Outbound mail leaves at least once | Postfix as the smarthost; kills, a pause, SIGTERM, a kill of all nodes, and Postfix down for 25 s. Two runs | 11,752 accepted messages, none lost or truncated. 137 forwards and 2 vacation replies were repeated, in claimed batches of up to 32 |
| Exactly once and in order while scripts change | The same runs, with 2,450 edits, deactivations and deletions | Each message was stored or forwarded, never both, and each session's were in order |
| The same in the history check, with its failover limits | `--scripts` and `--faults`: a kill, a pause, SIGTERM, a kill of all nodes; 10,486 messages | Passed; 1.0 to 1.3 s to the mailbox at p99 during a failover |
| Loops end | Two users, one user, an alias and two vacations, through Postfix | Ended. `redirect :copy` to oneself stores two copies |
| No reply to spam or lists | 12 kinds of sender and header | Passed |
| TLS and a login at the smarthost | STARTTLS and implicit TLS; a wrong name, no STARTTLS offer, a wrong password | Mail waited, and no password left without TLS. One mailbox's backlog of 5,000 took 8 s |
| Scripts match as in Dovecot | 77 conditions against `sieve-test`, with CRLF and a byte order mark; 13 folder names | **11 differed**, see below |
| Limits refuse quickly | 128 KiB plus 1 byte, 1 MB, nesting of 30,000, UTF-16 | A clear refusal within 50 ms |
| Text stays text in a reply | A subject with CRLF and `Bcc:` | **Failed** for `vacation :mime` with a variable in its header |
| Accepted mail does not wait 30 s unseen | A slow script and a flood | **Failed** |
| A search does not depend on the index (I12) | 39 queries, 3,750 searches during delivery, filters, COPY, MOVE, pauses and kills; again after 16 s, and after a reindex of all nodes without `result_copies` | No difference |
| The same in a large mailbox | 1,294 searches of up to 74,196 messages against their known content, after each member was down, with pauses, a kill and a reindex | No difference. No metric shows that only one holder evaluated |
| Tokens | RS256, ES256, ES384, ES512, 12 KB, NeoMutt with both mechanisms, a master user's token, rotation, an issuer that is down | Passed. Keys are fetched at most twice in 30 s, so a new key or a recovered issuer can take that long |
| A slow issuer delays only tokens | 80 token logins and one with a password | **Failed** |
| Bad settings stop the start | Seven | `https:/keys` was accepted; now refused |
| Disabled LDAP entries | OpenLDAP, with the marks of three servers | Passed; now a test |

Not checked: splits and a slow smarthost while sending, a mixed cluster with b4d3e84c, more than four nodes.

## The build lacked the SMTP client

Every node with a smarthost died with `NoClassDefFoundError`. The server module declared Angus Mail with test scope, which overrides the
scope that it inherits. Process tests use the tests' class path, so they all passed. `bin/test` now runs `jdeps --missing-deps` on the build.

## Mail that waits in the filter

One user had a script of about 45 million steps per message, within the limit, and got up to 50 messages/s for 45 s. 24 users with a trivial script and 24
without one got a message every 2 s. One run per build; the second had a busier host, and accepted 1,295 messages for that user instead of 2,198:

| | Before | After |
|---|---|---|
| Items in the queue when the load ended, and 60 s later | 2,065 and 1,830 | Drained within 5 s |
| `source_oldest_undelivered_seconds` in that minute | 0 | |
| Other users' filtered messages later than 30 s | 18 of 505, of which 16 had not arrived | 0 of 507; the slowest took 6.2 s |

The queue moved between leaders several times, presumably because a load of 256 such runs starved its node, and each leader began that load again.
A load of over 2 s also counts as stalled, which raises the queue's limit to 65,536, so nothing pushed back.

| Option | Verdict |
|---|---|
| Shrink loads that take long | Remote reads make loads slow on saturated nodes, and small loads had limited the rate there |
| A step limit proportional to the message | The sender chooses the size |
| The fallback after 20 s of waiting | An outage would skip scripts |
| Lower the partition's credits | Refuses mail for users without a script |
| **A budget of steps per mailbox** | Chosen. Its clock is the time of receipt, so a backlog does not use it up. The price: a flood makes an expensive script `keep` |
| **The leader has the keys with the most waiting items refused** | Chosen. Their hashes travel with the credit limits, and their items do not count toward the queue's limit |

The second change by itself, with 60 connections flooding a mailbox whose script stays under the free million steps, on four leased CPUs:

| | Before | After |
|---|---|---|
| Other users' messages refused | 7 of 1,056 | 0 of 1,056 |
| The slowest of those, with and without a script | 7.8 s and 5.4 s | 2.9 s and 1.4 s |
| Flood accepted | 636/s | 430/s |

What remains: an age restarts with a new leader; `source_delivery_seconds` ends before the filter; only 16 keys per partition are refused; and a body that
neither holder can serve still holds the partition's filtered mail, now visibly. A queue that many keys fill still rejects all deliveries, as an overload should.

## The cost of a filtered message

Three nodes on four CPUs with the generator, 900 messages/s to 4,000 mailboxes, 12 rules each, on and off in turn after 75 s of warm-up. Without compiler threads, a message
took 1,893 and 1,691 µs with scripts, and 1,070 and 1,323 µs without. The second pair was profiled (6,002 and 4,770 samples):

| Added work | Samples |
|---|---|
| Storing the result on three replicas; 490 of these are the opening of a cold folder | 683 |
| Running and compiling scripts | 421 |
| Garbage collection | 163 |
| Decoding bodies; reads rose from 0.1 to 1.5 per message | 146 |
| Writing state | 126 |

These exceed the difference, because the unchanged scoring and compression took a fifth fewer samples in the run with scripts. The cost is per recipient, and the workload has 1.33.
WAL bytes double and frames nearly triple, which costs more between machines. In the cold first phase the compilers took another 2,500 µs per message, and the rate halved.
So 1.3 to 1.8 times the CPU, and compilation on nodes of 0.3 cores, plausibly explain the [halved goodput](filters.md#saturation). Saturation was not measured again, and nothing was made faster.

## Differences from Dovecot

| Conditions | Outcome |
|---|---|
| `\<`, `\>` and `{,n}` in `:regex` never matched (2) | Fixed |
| `body :content` with `message/rfc822` or `multipart` never matched (4) | Fixed, except that a preamble counts as text |
| `?` matches a character, and a byte in Dovecot; `\x5b` is an escape; `\R` is an error; `body :text` decodes HTML; `address` accepts any field (5) | Kept |

## A slow issuer

Token logins waited for the keys while they held the eight permits of their address, which all users of a webmail server share. The library's timeout is per read, so a response
that trickled held them for 80 s, and a password login timed out after 30 s. Now the password login takes 0.1 s, and the token logins fail within 10 s.

## The changed double-loss test

Keeping a message whose body was lost before its script ran is right: no script can run, and only a kept message appears in `list-lost`. But the test had also
accepted a surviving message that skipped its script, or was missing. It now compares both folders with a mailbox that has no script, and passes.

## Scripts and machine files as people save them

A script with a comment, a non-ASCII folder and a multi-line reply was rewritten in 12 ways, and `deploy/machine.conf` in 29. Each variant went through the product's parser, not through a running node.

| File | Result |
|---|---|
| Sieve, with CR alone as the line break | **Misread**: the first `#` comment ran to the end of the script, so the script was valid and only kept mail. CR is now a line break. RFC 5228 allows it nowhere, so no valid script changes its meaning |
| Sieve, with a space after the period that ends a `text:` block | Refused with the line and the cause, as the grammar requires |
| Sieve, the other 10 | The same actions; an empty script keeps mail |
| Machine file | 14 gave the same settings, and 3 changed a path, which is used as typed. 12 were refused with their key: invalid or missing values, an inline comment, quotes, an empty file |

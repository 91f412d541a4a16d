# Harmless mail that took a fallback (RP6, KB28, TG6)

**Problem.** A harmless message whose scan took 15 s went to Junk as `Unknown`, as does one that was in progress during unrelated crashes. Nothing listed such mail, and retention expunged it.
[The crashes cannot be told apart](bug-unrelated-stops-cause-fallback.md) from a fatal message, so the fallback has to be reversible.

## Timeouts

The client allowed 10 s, and so did the runtime, but clamd allows 120 s. A stage now states its timeout, and a daemon gets 130 s while it answers pings.
A failed ping still ends the scans that are older than 10 s, so a paused daemon costs what it did. The cost: a daemon that answers pings but hangs on one message
holds that connection's later mail for up to two such timeouts, instead of 20 s. The interrupted scan also sent a ping from its interrupted thread, which marked a healthy daemon unavailable.

A daemon's host name is resolved for each connection (RP5), and the last reachable address is tried first. That address also serves while the resolver fails.
The transport and LDAP already resolved at each connection.

## Finding the messages

The header prefix of a stored message says whether it took a fallback. Only an index was missing.

| Option | Why not |
|---|---|
| A marker in the mailbox, and a sweep | One query for each of 133,000 mailboxes per node, to find nothing |
| A keyed stage that the mailbox stage feeds | A second keyed stage adds its name to every stored request, and changes the graph during a rolling upgrade |
| A second deferred stage | Every message pays for it |
| A write from `createFallback` | It must not block, so a crash loses the entry. It also precedes the delivery |
| **The index stage reports each fallback, and commits its range only afterwards** | Chosen. It is durable, and costs other mail one comparison |

A search that indexes early would bypass that stage, so it scans a batch with a fallback instead. Retention and `reindex` report fallbacks too, which finds those of earlier releases.

An entry is a registry note per body, not per recipient: a fatal message to 1,000 recipients would otherwise kill 1,000 processes. A partition lists keys by length, so notes with a
128-digit name are adjacent and behind almost all mailboxes, and a poll is one seek. A counter in the note keeps it if a recipient is reported during a scan.

## Replacing the verdict

A MOVE would keep `Unknown` in the header, and IMAP forbids changing the bytes of a UID. `replace_verdict` gives the message a new UID and output sequence, and passes the body on without a release.
A message with a copy stays as it is, because copies are counted by sequence, and two sequences would release one body twice.
"Untouched" means that it is still in its delivery's entry and has no change number, so a message that the user moved out of Junk and back stays there.

The attempt is recorded before the stages run. If the record is still there at the next pass, the entry is suspended, so a fatal message costs one more attempt (a consumer and its producer) and no more.

**Tests.** `RescannerTest`, `RetentionSweeperTest.keepsAFallbackInJunkButNotInAnotherFolder`, `DaemonTest`, and `RspamdPolicyTest` with three processes. They were written with the change;
the failures before it were shown by outside scripts. A restored backup has no header prefix, so its fallbacks are ordinary mail.

**With a fault.** On three real nodes, 600 messages with two recipients each took the fallback, and all were listed. One node was killed during their rescans.
The four that it was scanning stayed listed until `failed rescan all`. All 1,200 copies then were in INBOX once, after 609 scans.

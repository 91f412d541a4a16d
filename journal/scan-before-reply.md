# Rspamd before the 250

**Problem.** Forged mail under DMARC `p=reject` got 250 and went to Junk, and Rspamd's greylisting and rate limits had to be undone by a second scan.

| Option | Result |
|---|---|
| The SMTP session calls its own daemon | No choice of the fastest scanner, no concurrency control, and admission would not see the wait |
| Store the record, scan, then refuse | Breaks I3: a takeover could deliver a refused message |
| **`Upload.screenRequest`: the stage's distributed queue runs on the complete body, before the append** | Chosen |

The chunks of a large body are already in the log, but no record names them, and an abort discards them as after a 552. The findings are stored in the envelope, so neither the graph nor a takeover asks Rspamd again.
Release b4d3e84c ignores them and scans once more, so no format version was needed.

A screened request holds a slot of the admission window from the end of its body. A refused one counts as a completion, or a storm of rejected spam would give the controller no samples.
Its time to be stored starts at the append, since the controller would take the scan for network time. A rejection counts as a spam verdict for the sender.

**Decisions.**

- A failed scan gives 451. Accepting it would let a sender pass DMARC by making Rspamd fail.
- clamd stays behind the reply. Its scan may take 120 s, and its result refuses nothing.
- `greylist` is a range of scores, and remains the action after the sender has retried. A plain 451 would defer such mail for ever, so the greylist module's `pass` overrides it.
  This was taken from the module's source, and tested with a rule that imitates it, not with Redis.
- The queue id is a position in the log, and does not exist yet. Reserving one would leave gaps in the stream. Rspamd gets a random id instead, which the header, `trace` and `events` show.
- The options of symbols are not stored: `FORGED_RECIPIENTS` names envelope recipients. For the same reason `Received` names a recipient only if there is one.
  A prefix per mailbox would make a delivery's size grow with the square of its recipients.

**Tests.** `RspamdPolicyTest` has a real Rspamd and a DNS server on loopback: SPF, DKIM and DMARC, but not ARC. `ScreeningTest` is the simulation.
`bench faults` on four nodes with this setting checked 2,564 transactions without a violation. On three nodes it checked 2,179, of which Rspamd rejected three quarters,
and a `load` of 2,000 messages/s had 23,547 rejections, also without one. [The load on scanners](scanner-load.md) has the other figures.

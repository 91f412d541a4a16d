# Details of the benchmarks' method

[The manual](../docs/benchmarks.md) defines the scenarios and figures. This page has the parts that matter only to someone who checks or changes them.

## Senders

| `inbound` senders | Share | Addresses |
|---|---|---|
| Large | 50% of legitimate mail | 20 networks of 16 |
| Small | 40% | 2,000, with Zipf frequencies |
| Without a history | 10% | A new one per connection |
| Known spam sources | Two thirds of spam | 10,000 |
| New spam sources | One third | A new one per connection |

One spam message in 10 also names an unknown recipient, and one in 20 reads like personal mail. A refused connection
defers all its messages. A legitimate sender repeats them after a minute, from the same address or network and to a
random node; a spam source does so one time in 20. Retries replace new mail of their kind, within the offered rate.

The `inbound` figures are assumptions, not a trace. Its words are synthetic with Zipf frequencies,
[fitted](load-generator.md#text-of-the-inbound-mix) to real mail in vocabulary and compression ratio.

## Postponed writes

Writes that a build completes only at the next change of a mailbox, as 0.1.0 does. `bench` changes a sample of mailboxes with mail and one without, and takes the difference in CPU time.

A sampled delivery that times out has its mailbox read back, whatever `--check-one-in` says.

## Time table

| Rows | Meaning |
|---|---|
| Duration and limit | The load's duration, plus the postponed work of `bad-day` spread over all cores. The limit is the [least CPU time](where-the-time-goes.md#the-limit) of the same messages, sessions and refusals |
| Delivered, indexed | When half, 90% and all of the nodes last reported mail of the phase |
| Shares | The healthy nodes' CPU allowance until 90% had indexed: user code, kernel, steal, disk and waiting. Without CPU limits, the allowance is an equal share of the machine |
| Threads | CPU time and run-queue time per accepted message, by thread name |
| Last nodes | Up to three that were 4 s behind the median. The cause is the first that applies: a fault; waiting, if a fifth of the CPU was unused; more work, if the backlog was 15% above the median; a slower machine |

## `provider-day`

- Mail has a mean of 75 KB. First, `--reader-mailboxes` (500) are filled: a median of 2,000 messages, and one of 100,000 per 500. They then get a tenth of the mail.
  That mail is not read back, but a session fails if a message that nobody removes is absent.
- A session logs in with TLS, selects `INBOX` and runs 20 commands: 40% `NOOP` or `STATUS`, 20% `UID FETCH 1:* (FLAGS)`, 15% pages of 50 envelopes, 12% bodies,
  8% `STORE`, 4% `MOVE` or `EXPUNGE`, and 1% `SEARCH`. If the server offers QRESYNC, only a mailbox's first session fetches all flags. The others ask for the
  changes since the previous session began, or since their own last request, and must get those of their own `STORE` commands.
- Each survivor has 1,000 sessions in `IDLE`. Up to 125 per message and second, further ones are charged at `cores_per_million_idle_sessions`.
  That is the median of three rounds after the last step, which take 8 minutes: the CPU without the JIT compilers over 90 s with up to 10,000 sessions, less that of the 30 s before and after.
- `bench` does not limit the page cache, and up to 100 filled mailboxes share each body. Reads are therefore warmer than a provider's.

## Details of the scenarios and the generator

**`zone-outage`.** Half of peak, in three zones. One zone stops without closing its connections; then a survivor is slow; another is killed for 15 s; the zone restarts, and its clients return. Fails below 99% accepted while all survivors are healthy. The first 5 s, and the crash until 30 s after the restart, are not judged.

With `--pin`, `--cgroup` or `--cluster`, the generator polls its sockets every 0.2 ms, so that no node pays for waking it.

**`provider-day`.** Mail has a mean of 75 KB. A tenth goes to `--reader-mailboxes` (500), which are first filled with a median of 2,000 messages. Each session logs in with TLS and runs 20 commands,
and 125 sessions per message and second are held in `IDLE` or charged for. Reads are warmer than a provider's, because the page cache is not limited.

**Bad-day goodput per core.** The backlog costs all CPU time of the recovery beyond what its new mail would cost at peak.

**Delivery time.** It includes the login and up to a quarter more for polling. A message that is missing after 60 s counts with that age.

`--hosts 127.0.0.1` gives zones to a build whose `cluster start` lacks `--zones`.

**Readers.** There is one IMAP session per 20 messages of the fault-free load, in a mailbox that recently got legitimate mail. It starts TLS, logs
in, selects `INBOX`, fetches up to 25 new envelopes and one body, and sets a flag. One in ten also searches for a word of the vocabulary, drawn by its frequency.

# A benchmark that can fail

## Problem

`bench` passed runs at 78% of peak, because it checked only the history and the delivery p99. Its senders were 2,000 good
addresses that retried after a second, nobody read mail, and runs on separate machines had no measured peak at all.

## Separate machines

Each machine needs its own generator, because only loopback gives a process many source addresses. The peak search is a
feedback loop over the whole cluster's index backlog.

| Option | Outcome |
|---|---|
| Fixed load steps, merged afterwards | What the large runs did. The peak is only as fine as the steps, and the overload rate must be guessed |
| Each generator steers by its own node's backlog | Rejected on paper. That backlog follows the cluster's rate, not the node's intake, so the generators diverge |
| One generator with PROXY headers | Rejected on paper. Refusals then cost a read more, and 300 nodes need more than one machine's load |
| Chosen: all generators run the same scenario, and combine each measurement before they use it | `GeneratorGroup`. Scenarios and verdicts exist once |

## Retries

A retry is its own connection from the same address. Adding retries to the schedule would raise the offered rate, and
letting them fill any connection would shift the mix toward whoever is refused. Each kind of sender therefore keeps a
balance of messages. Retries go to a random node, which is the harder case for a server that remembers refusals.

## Postponed mailbox writes

No metric counts them, and the first release has to be measured too. The benchmark forces them from outside, with a
subscription change. The first control was a second change of the same mailbox, which gave 227 µs per message on the
release. That was a wrong guess: the second change finds the mailbox cached, so the difference also charged the reads that
any first command has. The control is now the same change in mailboxes without mail.

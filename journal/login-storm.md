# Overload control for readers

## Problem

Mail had admission, and readers had none. Password checks waited in arrival order, without a deadline or cancellation, so 3,000 clients with bcrypt hashes stopped
IMAP: after 30 s every hash was for a client that had left, and the nodes stayed that way. Cheaper sessions displaced mail instead, because mail's admission yields to any delay.

## Design

| Part | Rule | Reason |
|---|---|---|
| `PacedQueue` for sessions | Before the greeting. Rate = recent rate times headroom | TLS handshakes run on the event loop, so a queue at `LOGIN` comes too late |
| The same for commands | At twice the delay, in arrival order | Open sessions alone can saturate a node |
| `ReaderLoad` | Headroom = the greater of target delay / delay, and mail's work / readers' work | Readers get what is idle, and keep half when mail is overloaded. A spam storm must not lock users out |
| `PasswordQueue` | Cancellable, newest first once it stands, equal time per kind of hash, nice 4 | The kernel then divides the CPU between hashes and mail, and wastes none |
| `PasswordChecker` | Remembers a salted digest for an hour | Webmail logs in for each page |

The delay is that of the hand-offs that sessions make anyway, so an idle node runs no timer. A count of running commands would have closed the queue whenever a partition was unavailable.
A delay can have other causes, such as a CPU quota, so each queue has a minimum rate.

A refused request first waits out its timeout. That is deliberate: 3,000 clients that retry after 3 s would make 1,000 handshakes per second, and after 18 s they make 170.

## Measured

Three half-core nodes with a user file, data on tmpfs, 450 messages/s of `inbound` mail, and 4-12% steal time. Storm clients connect with TLS within 10 s,
time out after 30 s and retry. **Each column is one run**, and the host's speed drifted. The last also has the [loop's priority](imap-latency.md) and other work on the runtime.

| 3,000 clients, bcrypt cost 10, 60 s | b4d3e84c | First version | Final |
|---|---|---|---|
| Logins per 10 s | 96, 136, 143, 20, 0, 0 | 42, 54, 56, 70, 70, 68 | 82, 105, 103, 112, 120, 117 |
| Other users' new sessions that succeed (SHA-512) | 1% | 100% | 100% |
| Open sessions, p99 | 0.24 s | 0.38 s | 0.20 s |
| Mail accepted | 100% | 99% | 100% |
| After the clients left | 8,556 connections and no session after 29 s | Under 300 connections within 14 s | Within 10 s |

Hashing had 62%, 36% and 53% of the CPU. A hash took 75-90 ms, so 1.5 cores without any other work would allow 170-200 logins per 10 s.

| 6,000 clients, SHA-512 | b4d3e84c | First version | Final |
|---|---|---|---|
| Last login | 21 s | 36 s | 31 s |
| Mail accepted | 43% | 92% | 100% |
| Open sessions, p99 | 1.25 s | 0.77 s | 0.26 s |

Half-core nodes served a morning peak of 400 sessions/s with 94% of the mail, which was all that the clients could offer. So this table has quarter-core nodes and 200 messages/s.
Its clients use 1,000 mailboxes, so most logins need no hash.

| 400 sessions/s offered | b4d3e84c | One command per message | Four operations per message |
|---|---|---|---|
| Sessions/s; their median time | 190; 17 s and rising | 60; 2.0 s | 73; 2.9 s |
| Mail accepted | 4% | 94% | 84% |
| Open sessions, median | 1.9 s | 0.38 s | 0.40 s |

Both new runs were at the minimum rate of sessions, and their generator lacked CPU. 200 messages/s alone kept these nodes 70-90% busy, so that is not far from an equal division.

**A third run, of the final code, failed.** It had three CPUs instead of four, and its cold nodes refused most mail already before the peak. In the peak they accepted about a quarter of the mail,
a session took 19 s, password checks timed out, and 664 connections were still open 29 s after it. No command was refused for overload. The run was stopped before its read-back.
The probable cause is the minimum rate: it counts whole processors, so a quarter core gets four times the intended one, which is more than a cold node can serve.

## Minimum rates that follow the quota

The minimum rates are now multiplied by the lower of the CPU quota and the number of processors. The measured CPU was the first idea. But on a host without idle time
it equals the used CPU, so lower rates would lower it further.

| The same peak on quarter cores and three CPUs, one run each, 1-3% steal | Before | Scaled minimum | Also a ratio of 1.4 for commands |
|---|---|---|---|
| Mail accepted | 97% | 93% | 100% |
| Sessions/s; their median time | 76; 1.8 s | 55; 3.8 s | 69; 1.1 s |
| Open sessions, median; p99 | 0.31; 0.66 s | 0.54; 2.6 s | 0.20; 1.1 s |
| Commands refused | 0 | 319 | 0 |

**The collapse did not recur in the control, and the scaled minimum alone made things worse.** The high minimum of commands had hidden a second defect, which whole cores have too.
Both queues had the same share. Paced commands kept the readers' work at that share, so the queue of sessions saw a headroom of 1 and went on admitting.
The model in `ReaderAdmissionTest` shows it once commands follow their session's admission by 0.7 s: it admitted 119 of 130 sessions/s, and refused their commands.
With 1.4 times the share for commands, it admits 18 sessions/s, and a command waits 0.34 s. With a lag of 1.5 s it still oscillates, and a command waits 2.8 s.
Holding sessions at their minimum while any command waits made that worse (5.8 s), and was dropped.

**Cold nodes still collapse (IL2).** With a warm-up of 12 s and almost no IMAP, the same peak gave this, in one run each. Neither run reached its figures for mail or its read-back.

| | Before | Both changes |
|---|---|---|
| Sessions/s; their median time | 46; 21 s | 28; 21 s |
| Open sessions, median; p99 | 1.3; 4.7 s | 1.5; 7.9 s |
| Connections 30 s after the peak | 1,415 | 1,089 |

So the minimum rate was not the main cause. The probable one is the lag: a session that waits for its password check counts as little work, so the headroom stays high
while admitted sessions accumulate. The next thing to try is a limit on sessions that are admitted but not yet logged in.

## Wrong guesses and traps

- **One command per message.** The profile of `bench` suggested it. But a short session's commands cost 0.27 ms each, and those of `provider-day` about 3 ms, against 1-2 ms for a message.
  Counting mailbox requests too narrows that to 0.17-0.6 ms. The constant must follow any redesign of the read path. Measuring CPU instead would need the readers' part of the event loop, on three nodes.
- **Newest first for commands.** Two of six open sessions had a timeout in the last morning peak. The cause was not isolated, but a model shows that this order fails a few sessions where arrival order slows all.
- **The cache as an oracle.** If a correct password answers at once and a wrong one waits for a hash, a client can leave before its failure counts. A mismatch with the digest is therefore a failure at once.
  That is right only if one password alone matches, so those that bcrypt truncates are not cached.
- **A cache keyed by the hash** would have passed the storm with one hash, because the test's users share theirs. The key includes the user.
- **A half-close looks like a close.** Scripts send one after their commands, so a request is dropped only once it is 1 s old.
- **`NO [UNAVAILABLE]` for `LOGIN`** is the standard's answer, but a client that ignores the code takes it for a wrong password. `BYE` cannot be misread. No real client was tested.

## Not solved

- The minimum rates follow the quota, but not CPU that other processes or the hypervisor take.
- Other users with the *same* kind of hash and no cached password are storm clients like any other.
- An address has eight checks at a time, and those that sink in the queue hold their permits for 15 s. A webmail host then gets less than its users' share.
- Spam counts as mail. Readers that need more than half of the CPU lose the excess to a spam storm.
- A command that has started is not cancelled, and a wait for memory has no deadline.

## Counting sessions when their load begins

The probable cause of IL2 was a dead time: the rate of sessions was the recent rate of admissions times a headroom that still described earlier ones. Three remedies in the model of `ReaderAdmissionTest`,
with 130 sessions/s offered and a share of 20. Each cell is the mean wait of a command and the admitted sessions per second, by the time that a login takes:

| Variant | 0.7 s | 1.5 s | 3 s |
|---|---|---|---|
| As it was | 0.34 s; 17 | 2.8 s; 39 | 8.0 s; 6 |
| The recent rate counts completed logins | 0.16 s; 15 | 5.9 s; 8 | 14 s; 24 |
| The headroom is divided by one plus the commands' wait in seconds | 0; 20 | 8.2 s; 8 | 5.4 s; 155 |
| A cap from the least cost of a session | 0; 19 | 0.33 s; 19 | 3.2 s; 10 |
| **The first two together: chosen** | 0; 20 | 0; 19 | 1.0 s; 13 |
| All three | 0; 20 | 0; 19 | 0.88 s; 13 |

Either of the chosen changes alone is worse than none at 1.5 s. The cap was left out because it is one more cost ratio. A limit on sessions that are not logged in was not built: one kind of slow hash would fill it for all users.

The cold peak of quarter cores again, with all other changes of the read path, in one run on three CPUs with data on tmpfs:

| | Before | Now |
|---|---|---|
| Sessions/s; their median time | 28; 21 s | 21; 2.5 s |
| Open sessions, median; p99 | 1.5; 7.9 s | 0.32; 0.88 s |
| Mail accepted; the same before the peak | Not reached | 42%; 72% |

The collapse is gone, but the 400 sessions/s that are offered still cost mail more than its half, and its delivery p99 was 33 s. The event loop had 52% of the CPU; the cost of the refused connections was not isolated.
One run of each storm on half cores kept 99-100% of the mail. **It was slower than the earlier final run:** 5,842 of 6,000 SHA-512 clients had logged in after 40 s, against all after 31 s, and bcrypt clients
made 56-84 logins per 10 s, against 82-120. The build, the host's load and the compilers' share (13-19%) all differed, and no control ran. [The control](#the-storms-with-a-control) shows that it was not the build.

The cost ratios stay. In a profile of `provider-day`, an operation took about 0.25 ms, so four still equal a message of the `inbound` mix.

## The storms with a control

The suspects were the new [thread priorities](thread-priorities.md), which might starve the hashing thread, and the new rate of sessions. Both guesses were wrong.
38ef07e6 and the current build ran side by side on three CPUs each, under one generator, and swapped CPUs after each run. Data was on tmpfs, the host was busy, and the bcrypt storm lasted 30 s.

| Three runs | 38ef07e6 | Current |
|---|---|---|
| SHA-512: of 6,000 clients, logged in within 40 s | 5,659; 5,218; 3,646 | 5,790; 5,802; 3,746 |
| Hashing's share of the CPU, % | 23; 22; 18 | 24; 21; 19 |
| bcrypt: logins in 30 s | 181; 266; 114 | 200; 300; 118 |
| Hashing's share, % | 37; 49; 26 | 40; 51; 26 |
| Mail accepted in either storm | 97-100% | 97-100% |
| Morning peak on warm quarter cores, two runs: sessions/s | 99; 150 | 165; 246 |
| Mail accepted; refused | 98%, 99%; none | 91%, 91%; none |

The builds differ by less than the runs do, and the current one is never behind in logins. The nodes used 93-100% of their quota, and the optimizing compiler had 11-23% in the storms, because it has the same nice value as hashing.
So a storm on young nodes measures the host and the compiler. In the morning peak, mail that was neither accepted nor refused was not offered in time; the generator shared a CPU with the readers' clients, and the cause was not isolated.

**Cold nodes still miss mail's share (LS1).** The cold peak ran twice more, one run after the other, with two CPUs for the nodes and all clients. The second column has the trial below.

| | Current | With the trial |
|---|---|---|
| Mail accepted; the same before the peak | 13%; 57% | 72%; 87% |
| Sessions/s; their median time | 18; 4.5 s | 38; 2.1 s |
| Delivery p99 | 37 s | 22 s |

The columns already differ before the peak, so the host explains an unknown part of the difference. In the first, as in the run with 42%, sessions were at their minimum rate of 19/s, so pacing had nothing left to give.
The remaining load of readers is that of 380 refused connections per second, each with its own virtual thread and timer, on threads that outrank mail's workers. That cost is the next thing to measure.

**The rate of completed logins has a price (LS2).** In the bcrypt storm, the queue of sessions refused 1,200-1,400 connections per run, and that of 38ef07e6 none. That queue cannot tell other users from the storm, as the queue of passwords can.
The harness's probes hid this, probably because they share an address with the generator's readers and so get the half of the rate for further requests. In one run with other users on addresses of their own, 58 of 72 logged in, against 67 with 38ef07e6. Their client lacked CPU.

A trial also counted a session when its login failed or had waited for 1 s, and then charged its handshake as four operations. In the model, a command waits 0, 0 and 1.2 s with logins of 0.7, 1.5 and 3 s, as without it,
and half a core admits 80 such sessions per second, about twice the calculated present rate. It was not adopted, because no real storm has run with it, and it restores part of the dead time that made cold nodes collapse.

### The trial in a real storm: adopted

The bcrypt storm of 30 s on three cold half-core nodes, with the clients on the same three CPUs and data on tmpfs. Other users had addresses of their own, a separate process and a timeout of 12 s. The builds alternated, the trial first.

| Two runs | Without | With the trial |
|---|---|---|
| **Other users that logged in, of 80** | 54; 56 | 77; 80 |
| Their median time, s | 3.1; 1.5 | 0.9; 0.9 |
| Requests refused by admission | 2,015; 2,510 | 208; 157 |
| The storm's logins | 67; 76 | 36; 63 |
| Mail accepted; its delivery p99, s | 97%, 98%; 2.8, 3.4 | 98%, 98%; 8.6, 3.8 |
| Open sessions, p99 in s; timeouts | 0.20, 0.19; none | 0.26, 0.25; 2 in the first run |

The storm's clients lose logins, probably to the additional handshakes, and other users gain more than that. The worse first run was not explained. The cold morning peak has only the one run above with this change, so LS1 stays open.

# Independent check of relays, blocklists, scans before the reply and rescans

Local clusters on a busy shared machine, with Postfix, Rspamd 3.4, OpenLDAP 2.5 and a DNS server on loopback. All figures are single runs.

## Promises and results

| Promise | Method | Result |
|---|---|---|
| A sender's field never makes mail look better | Postfix with Rspamd as its milter, configured from the manual. 21 spam messages with forged verdicts: folded, quoted, commented, after a bare CR, a byte order mark, a 300-byte name or 3,000 fields | All in Junk; no forged result came first |
| LMTP has one reply per accepted recipient; mail with 250 arrives once, unchanged; refused mail never | 12 clients, with LMTP and XFORWARD, XCLIENT and plain SMTP, DATA and BDAT, up to 4 recipients and 1.5 MB, 3% disconnecting. A rolling upgrade from b4d3e84c, two SIGKILLs, a SIGTERM, and pauses of one and two nodes | 11,208 messages, 22,473 copies, no violation. Mail without a reply reached all recipients or none. The same after the fixes, with 11,112 messages |
| `reject` and DMARC `p=reject` get 550 before the reply, but never a relay | The same run | 799 refusals, none over LMTP. 1.02 scans per message over LMTP and XCLIENT |
| A relay's spam stays in Junk after a fallback | The same run; a proxy answered 500 for 18% of the mail, and a node was killed during the rescans | 827 such copies stayed in Junk, and 2,176 others moved to INBOX |
| A rescan loses and repeats nothing | 1,500 fallback copies, with 283 concurrent `STORE`, `COPY` and `MOVE` commands; then a node was lost and removed with `--skip-erasure` | No copy or flag lost, none repeated |
| A resolver's failure causes no 5xx, overload or slower refusal | The system's resolver: silent, slow, SERVFAIL, REFUSED, 127.255.255.254, a parked domain, truncated packets; 175 messages each. Then 300 new addresses/s while it was silent | All accepted, with greetings within 2.04 s. Cached listings were refused within 4 ms |
| `cluster.json` has `lmtp`, also in a cluster of b4d3e84c | Reopened one | Yes, but it needs `smtp.trusted_relays`, which the manual now says |

## Defects

| Defect | Change |
|---|---|
| A scanner with some fast scans among slow ones lost its concurrency | See below |
| With the manual's settings, one failed probe made Postfix refuse that recipient for up to three hours, and unknown users got 450 for ever | Two more lines in `main.cf`; the recipient then worked within 35 s |
| A session outlived a change of `userPassword` on an entry with `krbLastPwdChange`, and a lock by `pwdStartTime` | The first is no longer a change time, and the second is a lock attribute |
| It also outlives a change that leaves `pwdChangedTime` as it was | Open as LP1. A bind after each modification would bring back the [lockouts](bug-sessions-lock-ldap-account.md) |
| A reload replaced a good certificate with an expired one, or RSA-1024, and exited with 0 | Refused. A start still accepts them, since a node must not stay down for that. Ed25519 was already refused; P-384 and P-521 serve |
| `a.test=127.0.0.2,127.0.0.3` made a zone of the second address, resolver `53` was 0.0.0.53, and an id with `;` or `,` matched nothing | Errors. 25 variants of the file's encoding and layout had no misreading |
| `XCLIENT ADDR=[UNAVAILABLE]` left the client with its proxy's address and trust | 501 |
| While b4d3e84c nodes remained, they put 13 copies of relayed spam in INBOX, failed 49 scans before the reply with 451, and left 28 fallback copies unlisted (after the fixes: 23, 99 and 57) | An upgrade step, and UF1 |

## Fast scans among slow ones

Rspamd did not accept the first DNS server's negative answers, so nine scans in ten took 5 s, as in a resolver's outage. Limits of concurrency fell to 2 or 3, and the cluster accepted nothing.
A fast call lowers the [geometric mean](scanner-load.md) of its round far more than a slow one raises it. That round set the unloaded time, and each later one halved the limit.

A model with unlimited capacity, calls of 10 ms or 5 s and a need for 100 concurrent calls. The share of that need which was met, over five seeds:

| Fast calls | 10% | 33% | 50% | 70% |
|---|---|---|---|---|
| b4d3e84c | 0.92-0.93 | 0.61-0.94 | 0.04-0.28 | 0.03-0.11 |
| Geometric mean without slow outliers | 0.04-0.71 | 0.02-0.06 | 0.03-0.36 | 0.97-1.01 |
| **Without any outliers; a call in the unloaded time shows that there is no queue** | 0.93 | 0.90-0.94 | 0.88-0.93 | 0.97-1.01 |

The two parts were not measured separately. A first version believed any fast call, and raised the p99 of `ServiceCapacityLossTest` to 116 s: the first calls after a pause meet no queue in a saturated service either.
Only a call that took the last free slot counts now. On three nodes, with a mock that took 3 s for three scans in four, 856 of 900 messages were accepted instead of 336, and the oldest waited 11 s instead of 25 s.

A mistake of the check: its first client for the rescans repeated all recipients after a 451 for one, which looked like 68 duplicates.

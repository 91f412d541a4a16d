# Baseline

The tag `baseline` is commit `9699d493a710`, the first that does the main job end to end. On 5 local nodes it returned
all 6,046 corpus messages byte for byte and found each by search, passed `bench kill-all` and `bench kill-one`, and
worked with swaks, smtplib and imaplib.

## Against commit be82753

Alternating runs (`docs/performance.md` at 1be3fb0), one pair per machine. Each cell is messages/s and CPU µs per message. The
baseline never used all its CPU, so the ratio of CPU per message is the fairer one.

| Machine | `corpus`, baseline | `corpus` | `inbound`, baseline | `inbound` | Postfix + Dovecot, µs |
|---|---|---|---|---|---|
| 1 | 4,114; 1,082 | 14,509; 342 | 2,153; 2,040 | 6,723; 731 | 6,364 |
| 2 | 5,639; 798 | 14,894; 332 | 3,233; 1,416 | 6,622; 730 | 6,777 |
| 3 | 4,044; 1,101 | 15,626; 316 | 2,169; 2,066 | 6,699; 734 | 5,651 |

Two earlier runs without a baseline cost 343 and 904 µs at 6222526, and 521 and 1,393 µs at d256038 with experimental
intervals, on a host that withheld a quarter of the CPU time.

## Against commit f9d53f5

`bench peak --pin --warm-up 50s` with the [steady definition of peak](load-generator.md#peak), both mixes side by side on
32-core virtual machines. Three alternating pairs were planned, but host B failed during the fourth run. Each cell is
messages/s, CPU µs per message and utilization.

| Host | Commit | `corpus` | `inbound` |
|---|---|---|---|
| A | baseline, after a stall | 4,171; 1,014; 85% | 1,775; 2,332; 83% |
| A | 7d94709 | 12,611; 383; 97% | 5,481; 898; 98% |
| B | baseline | 4,095; 1,111; 91% | 2,146; 2,146; 92% |
| B | f9d53f5 | 11,313; 424; 96% | 5,441; 901; 98% |
| B | baseline | 5,048; 895; 90% | 2,903; 1,613; 94% |
| C, contended | f9d53f5 | 9,498; 518; 98% | 4,991; 982; 98% |
| C | f9d53f5 | 12,518; 387; 97% | 6,561; 749; 98% |
| D | 514a4dc, before compiler threads got spare CPUs | 6,566; 744; 98% | 3,276; 1,506; 99% |

The steady method is harder on the baseline: its offered rate swung by a factor of two or more, and the earlier method
below gave it up to 6,857/s for `corpus`. Against that figure the gain is 1.65x.

## Against commit 060eca2, with the earlier method

`bench peak --nodes 5 --pin --warm-up 60s --duration 20s`, alternately, on one 32-core AMD EPYC virtual machine. The
later commit's benchmark drove both, with `STAGEFLOW_JAVA_OPTIONS=-Dstageflow.home=CHECKOUT`.

| Mix | Commit | Peak, messages/s | CPU per message, µs | Disk bytes per byte | Acknowledgment p99 at half of peak, ms |
|---|---|---|---|---|---|
| `corpus` | baseline | 2,932; 6,046; 6,857 | 1,509; 716; 635 | 3.20; 2.93; 3.00 | 32; 61; 79 |
| `corpus` | 060eca2 | 5,345; 6,413; 6,830 | 737; 606; 581 | 2.26; 1.94; 2.00 | 38; 42; 37 |
| `inbound` | baseline | invalid; 1,951; no result | 2,185 | 3.04 | 20 |
| `inbound` | 060eca2 | 2,417; 2,473; 2,845 | 1,649; 1,586; 1,462 | 1.74; 1.72; 1.55 | 35; 31; 31 |

Only the disk bytes are a clear gain. The `corpus` ranges overlap, and `inbound` has one valid baseline run: in the
first the host was contended and the generator lagged, and in the third the benchmark failed at its start for an unknown
reason. The baseline runs also shared the machine with Postfix, while two of the other three shared it with nothing.

Both commits left about one core in five idle, mostly while the index backlog drained. That was
[improved](deferred-scheduling.md) afterwards, and the comparison has not been repeated.

## Bad day

One baseline run on an 8-core host, with 10 nodes of half a core and one of them slow: peak 387/s, and 328 to 797/s per
minute until the disk filled in the tenth. The later runs (`docs/performance.md` at 1be3fb0) were on other hosts, whose
speed differs by up to 2x, so they give no ratio.

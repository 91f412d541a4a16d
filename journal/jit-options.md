# JIT compiler options

## Problem

Minutes after its start, a one-core node in a surge still spent 7-12% of its CPU in the C2 compiler, in bursts of up to
24%. Overload takes branches that ordinary load does not, and each one recompiles a large inlined method.

## Options

Six one-core nodes of one cluster, two per option, took 1,200 messages/s with one surge of 30 s. Mean CPU seconds per node
over the first 265 s of one run:

| Options | Compiler | Everything else |
|---|---|---|
| Defaults (kept) | 59 | 158 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 57 | 165 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 32 | 173 |

Compiling untaken branches saved no compilation and made the code 5% slower. Less inlining halves the compiler's work,
but the code is 10% slower, which a long-running node pays for ever. The lowest priority for the compiler thread was
rejected on paper: a saturated node would then stay in slow code. It has [nice 4](threads-and-batches.md#acknowledgment-latency-at-half-of-peak).

A compilation log of one `inbound` run shows no loop of deoptimizations. From 120 to 220 s after its start, a node had 43
of them and 494 compilations by C2, falling from 7 to 4 per second: methods that run once per batch reach their threshold late.

# A flood of one mailbox refuses other mail from spam sources (T27, open)

Found by the developers when they [restored a relaxed test](relaxed-tests.md). `ClosedLoopTest.acceptsHalfOfPeakWithItsSpamDuringAFlood` is the expected failure:
91% of the ordinary mail is accepted, against a target of 99%. `acceptsHalfOfPeakDuringAFlood`, whose ordinary mail is all legitimate, passes.

## Cause

The flood and the ordinary spam come from the same addresses, and differ only at RCPT, after the connection and its TLS handshake have been paid for.
Those connections load the event loop and hold the window. The cutoff then moves around 0.5, the priority of spam sources, and refuses a part of both at connect.

## Attempts

The test's load, with one seed. None was kept.

| Change | Ordinary mail accepted | Flood accepted per second |
|---|---|---|
| None | 91.2% | 167 |
| A key above its share has priority 0.125 instead of 0.375 | 90.6% | 94 |
| The same, and flooding connections stay open, which saves handshakes | 80.5% | 86 |
| A key above its share is always refused | 91.7% | 85 |
| The same, and spam sources connect as unknown senders for 250 ms after each such refusal | 96.7% | 84 |

Halving the accepted flood gains nothing, so the load is in reaching RCPT. The last change still misses the target, and would let any flood
remove the advantage of unknown senders over spam sources.

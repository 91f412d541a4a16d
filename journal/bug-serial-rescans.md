# One scanner crash delayed ordinary mail by a minute (WI6)

**Found by** an independent tester of the [crash loop's fix](bug-scanner-crash-loop.md), which caused it. With scans of 2 s, one killed clamd
interrupted 27 messages. They arrived one per 2 s, the last after 59 s.

**Cause.** A node repeated interrupted items strictly one at a time.

**Fix.** Each completed repetition raises their concurrency by one, so it doubles per scan time. Any interruption resets it to one.
An item with two interruptions runs without the others, because a third sends it to Junk.

Rejected on paper: no limit after the first interruption. A crashing message would interrupt the same messages twice, and one more crash would send them to Junk.

**Test.** `ServiceOutageTest.oneCrashDuringManySlowCallsDelaysNoRequestBeyondThirtySeconds` took 47 s of simulated time before the fix.
Its first form, which crashed only the calls of the first 3 s, passed without the fix, so it now interrupts each request once.

**Cost.** A crashing message can interrupt the repetitions beside it a second time. Repeated crashes still make the repetitions serial.

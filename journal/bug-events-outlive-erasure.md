# Events outlived a short erasure period (KB47)

**Found by** a developer, from the code.

**Symptom.** With an `erasure_period` below 7 days, the addresses of an erased message stayed in `events/`.

**Cause.** `MailEventLog` had a fixed retention.

**Fix.** Its retention and its rotation interval follow the erasure period.

**Still open.**

- A batch header holds message ids and no address. It is what keeps repair from restoring a dead record from a member with an old disk (I5).
- A node that was down at its removal keeps its disk. It has handed over no batch, so it may hold a last copy.

**Tests.** `MailEventLogTest.keepsNoFileBeyondTheErasurePeriod`; `BatchHeaderErasureTest` is an expected failure.

**Cost.** With such a period, `events` reaches less far back.

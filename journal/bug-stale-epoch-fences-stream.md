# A partner with a stale epoch fenced the streams of a live writer (HI2)

**Found by** an independent tester, histories under faults.

**Symptom.** With one failed link, each short pause of a restarted writer cost it its stream, and 29 to 63 bodies got no reply.

**Cause.** `StreamScanner` took every stream whose epoch differed from the writer's last heartbeat for superseded. Behind the
failed link that heartbeat was older than the stream, which the partner had learned of from another holder's scan.

**Fix.** Only a greater epoch supersedes a partner's stream. A lower one, including the 0 of a starting writer, makes the stream
*unconfirmed*: it is taken over, but not fenced. The takeover's scan also tells the writer of the stream, and the writer, whose
own epoch is exact, seals any stream that is not its current one.

**Rejected.** Keeping 0 as proof of a restart: a 0 can be stale too.

**Test.** `StreamChangeTest.partnerWithStaleEpochFencesNoStream`.

**Cost.** Partners seal a restarted writer's stream once it has a new one, and no longer from its first heartbeat. Delivery starts as early as before.

# The repair of a record without an intact copy never ended (SM1)

**Found by** the simulation: seed 1021158 on 698bb8ff violated `I11_EVERY_MEMBER_CATCHES_UP`.

**Symptom.** Two copysets of node 9 kept returning to the unrepaired state. The nodes made over 900,000 attempts to replace 21 batches.

**Wrong guess.** Node 9's disk was replaced after a full `check-stop`, so that check seemed to have missed damage. But the records had no copy
10 s earlier: node 0 lost a segment, and node 4, the other member of the pair, did not have them. The scenario is within the fault model.

**Cause.** Repair stores zeros for a finished record without an intact copy, so both members of the pair hold a corrupt batch. That closed two cycles.

1. A read of a corrupt batch starts a replacement, which reads the other copy, which starts a replacement there, without a pause.
2. Each pass stored the zeros again. Reading them marked the new segment as damaged, which started the next pass. The superseded zeros
   made compaction close the segment, so there was always a new one.

**Fix.** A failed replacement of a batch is not repeated for 1 s. Repair does not store an incomplete batch whose bytes the node already has,
only its missing releases.

**Failed attempt.** With the first change alone, the seed still failed. With both it passes every invariant. For both runs the changes were switched
on when the faults ended, which keeps the seed's faults.

**Tests.** `LostRecordRepairTest`. Without the fixes it saw 116,646 attempts in 10 s for ten records, and 1 MB of zeros compacted in 20 s.
Nothing was run on real processes.

**Cost.** Repair reads the local bytes of an incomplete batch once more. Scrubbing still reports such a batch in each round, and moving it costs another pass.

# A salvaged copy escaped erasure (LG3)

**Found by** reading the code; a developer confirmed it.

**Symptom.** Both copies of one record in the last write were damaged. A delivered message of the same batch stayed readable, but remained on the disks after its expunge.

**Cause.** Both starts indexed that record only as a copy. The mailbox released the original location, which both members confirmed without storing
anything, because they had no such batch. The sweep passes on only the releases that it finds in a batch header.

**Fix.** A member that lacks the original applies the release to its copy on the same pair, once the record is finished. It does not pass on a discard.

**Test.** `HiddenRecordErasureTest.salvagedCopyWithoutAnOriginalIsErased` fails without the fix.

**Cost.** One more index lookup for the release of a missing record.

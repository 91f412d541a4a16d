# Damage to one record kept others from erasure

**Found by** developers, from the code.

| Symptom | Cause | Fix |
|---|---|---|
| Expunged bodies stayed in a segment with an unreadable only copy | Compaction cannot move that record, and must keep its bytes | Erasure overwrites the dead records of a kept segment with zeros |
| A released record forgot the chunks whose release was pending | A repair that found it reclaimed stored a release without chunks, which clears them in a merge | The repair asks the holders for the actual release |

Three earlier tests of the second lead passed, because a member that misses a chunk's release gets it from its partner. A leak needs both to miss it, so the test checks the stored release.

A kept segment still holds its release entries, which name mailbox keys, so `log_erasure_age_seconds` keeps rising until the disk is replaced.

**Tests.** Both cases of `ErasureAfterDamageTest` fail without their fixes.

**Cost.** One more round trip for a record that is reclaimed while it is copied.

# An undeclared setting of a keyed stage passes the start checks (KB12, partly open)

Known from reading, and shown in simulation: a node restarted with another fee in its stage's constructor, and its replicas diverged.
`CodeFingerprint` covers bytecode and `describeParameters`, so a setting counted only if the author had thought of it.

`FieldFingerprint` now hashes the immutable values in the final instance fields of a stage that declares nothing. A field may be specific to a node, such as a label for logs.
A partition therefore records the hash only once all its members report the same one, and from then on refuses a node with another hash for that version.

## Still open

- Static fields, mutable objects and injected implementations. Following every reference was rejected: counters and caches change between starts, so a correct node could not start.
- Anything that a stage reads from the environment or a file during a call. No check at the start can see that.
- All fields of a graph in which one field differs between the members.

The state checksums report those cases afterwards.

## Cost

A change of a harmless field that was equal on all members now needs a new version. Leaders ask their members once a second for as long as the hashes differ.
The field and the method `get-stage-fields` need format version 2. The mailbox stage has no fields, and is unaffected.

Tests: `UndeclaredSettingTest.changedSettingCausesNoDivergence`, which failed before the fix, `fieldThatDiffersBetweenNodesPreventsNoStart` and `FieldFingerprintTest`.
`changedSettingBehindAnInterfaceCausesNoDivergence` is an expected failure.

## Regression: a lookup table exhausted the heap (VG2)

An independent tester's stage had 41,000 map entries that shared eight records. The fingerprint's text repeated a record for each reference, and the
node did not start. A description of over 64 characters is now replaced with its digest, once per object (`FieldFingerprintTest.visitsASharedValueOnce`).

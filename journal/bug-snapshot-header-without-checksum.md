# Damage to `snapshot.json` went unnoticed

**Found by:** review of the backup format.

**Symptom.** A snapshot with a flipped bit in `epoch_seconds` was accepted. A later time shrinks the UID gap, and hides the gaps of earlier restores.

**Cause.** The header was the only file of a snapshot without a checksum.

**Fix.** The field `header_sha256` covers the other fields.

**Test.** `SnapshotRestoreTest.rejectsAHeaderWithADamagedTime`.

**Cost.** One optional field in format 2. Snapshots of earlier releases and the files in `restores/` stay unchecked.

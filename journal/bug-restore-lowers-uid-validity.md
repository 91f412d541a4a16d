# A cluster restore lowers the UIDVALIDITY of a recreated folder (OC2)

**Found by:** independent tester, operator's tools.

**Symptom.** A client deleted and recreated Trash after the backup. The restored Trash had the snapshot's lower value. No UID was reused.

**Cause.** A restore keeps the snapshot's values by default, so that clients keep their caches.

**Not fixed.** The snapshot is the same whether or not the folder was recreated later, so no restore can both keep the value of an unchanged folder
and exceed that of a recreated one. `--new-uid-validity` raises all values. As the default, it would make every client download all mail again after
each restore, and `mbsync` would need new local folders where it cannot match the messages.

**Test.** `RepeatedRestoreTest.clusterRestoreLowersNoUidValidity`, an expected failure.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

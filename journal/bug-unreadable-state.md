# `check-stop` missed bad sectors, and an unreadable `state/` was never replaced (KB4, KB31)

**Found by** developers, from the code.

**Symptoms and causes.**

- `check-stop` read bodies through the page cache, which hides a bad sector, and checked only the file sizes of `state/`.
- A partner whose reading kept failing reported that it was still reading, so the command polled for ever.
- A read error in RocksDB always counted as temporary. The replica stayed out of service, or the node did not start.
- A damaged `state/` was renamed, which fails for a mount point.

**Fix.** A verification evicts `log/` and `state/` from the page cache, and checks RocksDB's tables and manifest before the bodies. Its failure is
an obstacle of its own. After a read error the store counts as failed, so the node restarts once its disk takes a test write. That start reads the
whole store, and an error that recurs is damage. The files of a directory that cannot be renamed move into a subdirectory.

**Rejected.** Counting the first read error as damage: a short outage of shared storage would discard all three replicas.

**Wrong guess.** `RocksDB.listColumnFamilies` reads the manifest, but threw nothing for a damaged one. A read-only open does.

**Tests.** `StopCheckTest.diskIsNotGivenUpWhileAPartnerCannotReadItsState`, `RocksDbStoreTest.replacesAStoreWithAnUnreadableFile`,
`.replacesADamagedStoreThatCannotBeRenamed`, `.verificationFindsDamageThatNoReadReaches`. The eviction needs a faulty block device, and has no test in the build.

**Cost.** Each `check-stop` without `--keep-disk` also reads the partners' `state/`, and empties their cache of both directories. A transient read error
in `state/` now costs a restart and a read of the store. Neither was measured on a large store.

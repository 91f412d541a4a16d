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

## The replacement after a read error was undone (VD3; KB31 is open again)

An independent tester made one block fail for 25 s on each of three nodes. All three discarded their intact stores, and confirmed folders and
flags were lost. That is worse than the bug. A longer wait would only move the limit, so a read error no longer discards a store.
`RocksDbStoreTest.keepsAStoreThroughRepeatedReadErrors` fails on the undone code, and `replacesAStoreWithAnUnreadableFile` is an expected failure.

**Untried.** A node could discard its store once the full `check-stop` for itself has passed. That needs a node that can call its partners
without an open store, and then a test on a cluster in place of the expected failure.

## Regression: `check-stop` released the directory's lock (VD2)

The same tester started a second process on a live directory. Evicting `state/LOCK` had closed a descriptor of it, which releases a process's
`fcntl` locks. Empty files are now skipped (`RocksDbStoreTest.verificationKeepsTheLockOfTheDirectory`).

# `restore` held every account in its heap

**Found by** review. A decoded register took 172 bytes (measured with 500,000), so 40 million need 6.9 GB: the default heap of a host with 28 GB.

**Cause.** The newest image of each register, and the conflicts of renames, were selected in one map.

**Fix.** Registers, renames and detached mailboxes are partitioned into temporary files by address. Against a stub of the cluster, 10 million accounts were restored with a heap of 64 MiB.

**Test.** `RegistryRestoreTest`.

**Cost.** Space in `java.io.tmpdir`.

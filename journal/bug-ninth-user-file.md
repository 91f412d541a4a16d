# A node ignored the ninth user file while the registry was unavailable

**Found by** reading the fix of [VA5](bug-frequent-user-file-edits.md). In a test, a removed user stayed valid on an isolated node.

**Cause.** A node stopped loading at eight unrecorded versions, to bound its disk use.

**Fix.** It keeps loading. Beyond the eight, each version replaces the previous one, and joins the queue once that has room.
Dropping versions had been rejected because it can lose a removal, but a version that is never loaded loses it too.

**Test.** `UserFileBacklogTest.servesTheNewestFileWhileTheRegistryIsUnavailable` failed before the fix.

**Cost.** One more index on the disk.

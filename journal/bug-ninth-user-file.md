# A node ignored the ninth user file while the registry was unavailable

**Found by** reading the fix of [VA5](bug-frequent-user-file-edits.md). In a test, a removed user stayed valid on an isolated node.

**Cause.** A node stopped loading at eight unrecorded versions, to bound its disk use.

**Fix.** It keeps loading. Beyond the eight, each version replaces the previous one, and joins the queue once that has room.
Dropping versions had been rejected because it can lose a removal, but a version that is never loaded loses it too.

**Test.** `UserFileBacklogTest.servesTheNewestFileWhileTheRegistryIsUnavailable` failed before the fix.

**Cost.** One more index on the disk.

**A regression (WI1)**, found by an independent tester of this fix. The argument above was wrong: an operator waits until a removal is loaded, and
then reuses the address, so the new user got the former one's mail. A version is now replaced only if its successor still shows all its changes
to existing users (`keepsARemovalAndARenameThatFollowAFullQueue`, which failed before). That costs a pass over the index, and repeated changes
to one user during an outage keep indexes without a limit.

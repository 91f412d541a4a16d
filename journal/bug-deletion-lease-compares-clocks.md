# A RENAME through a node with a wrong clock interrupted a DELETE

**Found by** reading the code. With clocks 60 s apart, the DELETE got NO after it had expunged a part of the renamed folder.

**Cause.** The [deletion's lease](bug-delete-empties-renamed-folder.md) compared the wall clocks of the two sessions' nodes.

**Fix.** The folder counts the batches of its deletion. A RENAME gets that count instead of taking effect. Once it has seen the same count for 15 s
on its own monotonic clock, it repeats the command with the count, and the stage applies it if the count is still the same.

**Test.** `ConcurrentFolderChangeTest.renameWithAWrongClockDoesNotInterruptADelete` failed before the fix.

**Cost.** The first RENAME after an interrupted DELETE waits 15 s, however long ago that was. Three fields in stage version 3.

# Comments in dates, parameters without a semicolon, and UTF-16 (RE4, RE5)

**Found by** an independent tester, public bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| `SEARCH SENTON` missed `22 (day) Aug 2002` | `SentDays` matched its patterns against the raw value | Comments are removed first |
| `charset=utf-8 format=flowed` was one parameter | A value ran to the next semicolon | It also ends before white space, a token and `=` |
| A configuration or user file in UTF-16 without a byte order mark got an error about its syntax | NUL is valid UTF-8 | The error names the encoding |

Ending every unquoted value at white space, as RFC 2045 does, would cut the common `name=my file.pdf`.

**Tests.** `HeaderSyntaxTest`; `namesUtf16WithoutAByteOrderMark` in `SettingsTest` and `FileUserStoreTest`.

**Cost.** Both parsers decide what is indexed, so messages that are already in an index keep the former reading until it is rebuilt.
Raising the index version rebuilt every index by itself, but an independent tester found that old and new nodes then kept closing each other's
index during a rolling upgrade (VU4): a range of another version fails the whole store. That was worse than the bug, and is undone. A future change of
the version must first make `StoreUpdater` skip such ranges.

## Rebuilding the stored index

`IndexUpgrade` keeps the version, and does what `mailbox reindex` does: once per node, after the cluster has format 2. Each node reserves a period
in the registry, of 20 s plus 1 s per 2 MiB of its index, so that searches usually have the second copy. That rate is an estimate; an overlap only slows searches.

Discarding the index at a node's first start was rejected on paper: old nodes would compute the same results again.

**Test.** `IndexUpgradeTest` checks the schedule.

**Cost.** All stored mail is indexed once more, at low priority. Until the last node's period, a search can still get the former reading.

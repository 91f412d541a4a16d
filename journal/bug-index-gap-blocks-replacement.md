# One bad sector blocks an automatic replacement (XL1, open)

**Found by** an independent tester, on real nodes. The [fix of WL1](bug-drain-drops-unreadable-copy.md#the-end-of-the-move) caused it.

**Symptom.** All nodes restarted, one with a bad sector, and that node later stopped. The moves of its slots did not end, although every message was readable.
`check-stop --keep-disk` refused a partner, and a partner that restarted waited for the stopped node.

**Cause.** A partner that restarts during the node's index gap cannot prove that it has the hidden records, so the targets wait for that node.
Only a comparison with the running node ends the wait.

**Not fixed.** No fix was tried: ending the move without the node would again lose an undelivered only copy, which is worse.
`cluster status` now adds "if that node is down, start it or declare it lost". A first version added a remedy only for a suspected node, but no target suspected this one.

**Tests.** `IndexGapReplacementTest` has the expected failure, and shows that `declare-lost` ends the wait.

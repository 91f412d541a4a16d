# A partner's full disk made a writer create streams without bound

**Found by** an independent tester, storage; seen once.

**Symptom.** With one of three disks full, a restarted node created a stream every 100 ms. No node ever forgets a stream.

**Cause.** `StreamOpener` made a new stream for each attempt to register one on a majority of the partners.

**Fix.** It repeats the registration with the same stream, while that has the highest known epoch and the right copysets, and is not fenced.

**Not changed.** The node accepts nothing until a majority of its partners has stored the stream. That majority is what keeps
epochs increasing when the writer loses its own disk.

**Test.** `StreamChangeTest.failedRegistrationCreatesNoFurtherStream`.

**Cost.** None.

# A phrase matches across punctuation between equal characters (WI5, open)

**Found by** an independent tester, mail protocols. `BODY 東京都` finds `東京、京都`, before and after indexing.

**Cause** (from reading). A phrase is a sequence of character pairs, and `PhraseMatcher.addPairTail` keeps a partial match across the end of a run.
So the pairs 東京 and 京都 need not overlap.

**Fix.** None was tried, for lack of time. The scanner and the index query must both reject the end of a run between overlapping pairs.

**Test.** `IndexedMailSearchTest.matchesNoPhraseAcrossPunctuationBetweenEqualCharacters`, an expected failure.

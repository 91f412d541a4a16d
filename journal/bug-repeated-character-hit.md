# A phrase matched across punctuation between equal characters (WI5)

**Found by** an independent tester, mail protocols. `BODY 東京都` found `東京、京都`, before and after indexing.

**Cause.** A phrase is a sequence of character pairs, and `PhraseMatcher.addPairTail` kept a partial match across the end of a run.
So the pairs 東京 and 京都 did not have to overlap. `completeSplitPairs` made the same mistake after a run of one character.

**Fix.** A compiled phrase records which words overlap their predecessor, and the end of a run discards the partial matches that await such a word.
The index only supplies candidates for a phrase of several words, and the scanner decides. So its terms and `ANALYZER_VERSION` are unchanged.

**Tests.** `IndexedMailSearchTest.matchesNoPhraseAcrossPunctuationBetweenEqualCharacters` and `unspacedPhrasesAgreeWithARegularExpression`
failed before the fix. The second compares seeded random searches, with and without an index, with a regular expression.

**Cost.** None is known.

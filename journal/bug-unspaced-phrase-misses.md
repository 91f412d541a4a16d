# Separators hid phrases in scripts without spaces (CM2)

**Found by** an independent tester, clients. `회의 자료` did not find `회의&nbsp;자료`, nor `北京 上海` the text `北京、上海`. A zero-width space hid Thai words.

**Cause.** These scripts are indexed as pairs of characters, also across white space. A search with a space needed that pair, but a
no-break space, a zero-width space and punctuation ended the run in the message.

**Fix.** Every separator that folds to a space or to nothing continues a run. A pair across a space of the search also matches the end
of one run and the start of the next (`SpacedPair`), which needs no new terms in the index.
Continuing runs across punctuation was rejected on paper: `京都` would find `東京、都内`.

**Test.** `IndexedMailSearchTest.findsUnspacedPhrasesAcrossSeparators` failed before the fix.

**Cost.** Such a search has more candidates, and one of two characters with a space now reads bodies. Not measured. Stored mail with
zero-width spaces is found once its index is rebuilt.

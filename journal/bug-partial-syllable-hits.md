# A search matched the start of another syllable (CM3)

**Found by** an independent tester, clients. `이사` found `이상`, and `バク` found `バグ`.

**Cause.** Folding decomposes characters, so the bytes of one were a prefix of the other's.

**Fix.** A match may not end before a Hangul final consonant or a kana voicing mark. The index, the scanner and the header keys share that check.

**Test.** `IndexedMailSearchTest.matchesNoPartOfASyllable` failed before the fix.

**Cost.** A client that searches while its user composes a syllable gets no hits until that is complete. The index is unchanged.

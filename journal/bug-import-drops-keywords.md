# An import dropped keywords beyond the 26th (OB5)

**Found by:** independent tester, operator's tools.

**Symptom.** Four of 30 keywords of a Dovecot folder were missing, with exit code 0.

**Cause.** File names hold 26 keywords. Dovecot keeps the others only in its index.

**Fix.** If all 26 are taken, `DovecotKeywords` reads the index and its logs. The first version only warned.

**Test.** `RepeatedTransferTest.importReadsFurtherKeywordsFromDovecotsIndex`.

**Cost.** Such a folder's import now fails if its index is damaged, or if it uses more than 64 keywords.

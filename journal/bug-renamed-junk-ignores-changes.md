# Imports ignored the changes in a renamed Junk (OC5)

**Found by:** independent tester, operator's tools, with random commands against Dovecot.

**Symptom.** After Junk was renamed in Dovecot, no import copied the expunges and flag changes of its earlier messages.

**Cause.** [The fix of OB2](bug-import-of-renamed-junk.md) moves those messages, and a move cleared their source UIDs.

**Fix.** An import's move keeps them, from stage version 3.

**Test.** `ChangedMaildirTest.importCopiesTheChangesOfARenamedJunk`.

**Cost.** None.

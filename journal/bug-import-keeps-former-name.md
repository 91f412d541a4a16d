# An import kept a renamed folder in Trash (OC4)

**Found by:** independent tester, operator's tools.

**Symptom.** In Dovecot, Archive was deleted and Trash was renamed to Archive. Its new mail was imported into Trash, where retention expunged it.

**Cause.** A folder kept its former name if the new one was taken, and an import deletes no folder.

**Fix.** An imported folder whose source has left the name becomes `NAME-UIDVALIDITY`, with a warning. If Junk or a folder that a client
has named has the name, the renamed folder gets the suffix.

**Tests.** `ChangedMaildirTest` (`renamedFolder*`, `importFollowsASwapOfNames`).

**Cost.** If a call ends in the middle of a swap of two names, one folder keeps its suffix.

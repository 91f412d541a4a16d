# An import kept a renamed Junk in Junk (OB2)

**Found by:** independent tester, operator's tools.

**Symptom.** After Junk was renamed in Dovecot, that folder's new mail was imported into Junk, where retention expunged it.

**Cause.** Junk cannot be renamed here, so it stayed the target.

**Fix.** The imported messages and the progress move to a folder of the new name. Messages that a client has flagged here stay.

**Test.** `RepeatedTransferTest.importFollowsTheRenameOfJunk`.

**Cost.** The new folder has a new UIDVALIDITY. If the node stops between the last two commands, a new Junk of the Maildir is refused as another source.

# An attach reused a UIDVALIDITY (TH5)

Found by an independent tester, history. Two mailboxes got their first message in the same second, and so the same UIDVALIDITY. After
`directory attach`, a user's UID 2 named another message. Attaching an older mailbox lowered the value.

UIDVALIDITY belongs to a mailbox, but clients cache it by login name, and nothing compared the values when an address changed its mailbox.

Before an attach, a detach, an undone removal or a rename takes effect, `UidValidityFloor` now raises each folder of the new mailbox
above the folder of the same name in each earlier mailbox of the address. The command needs version 3 of the mailbox stage; during a rolling
upgrade the step is skipped.

Tests: the two `raisesTheUidValidity...` tests of `UserFileOrderTest`, which failed without the step.

Cost: clients download a raised folder again, also those of another user who shares the mailbox. A folder that the new mailbox gets
only later is not compared; if it is created, it starts at the current time.

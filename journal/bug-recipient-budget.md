# Stalled uploads blocked large aliases (CO9)

Found by an independent tester, connectors. While 24 stalled uploads held 1,000 recipients each, a trusted relay got 452 for an alias of 150 mailboxes.

**Cause.** Mailboxes beyond 100 per message take permits from one budget per node. A sender answers 452 by moving the remaining
recipients to another message, but cannot divide one alias.

**Fix.** If the budget is used up, a message's first recipient gets a set of mailboxes that all messages for that alias share
(`RecipientBudget`), and further recipients get 452. These sets have a second budget of the same size, in which an alias counts once.
Its use thus depends on the directory, and not on the number of connections or their speed.

Rejected on paper: a share per sender, which a few more addresses defeat; and aborting the largest holder, which lets anyone abort a relay's messages.

**Test.** `RecipientBudgetTest` failed before the fix.

**Cost.** Up to twice the memory for recipients. The second budget can still be used up if a client names enough different large aliases:
their mailboxes must total 1,000 plus ten per allowed connection.

## Many different aliases

`RecipientBudgetTest.acceptsManyDifferentAliasesDuringStalledUploads` used up that second budget, and failed. The shared sets are gone.
A first recipient that does not fit is now kept as an address, and expanded again at the end of the message, so a stalled upload holds no mailboxes.

**Cost.** Such a message needs a second lookup, and goes to the alias's members at that time. If the lookup fails or the alias is gone, it gets 451 after its content.

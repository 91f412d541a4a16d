# The address of the latest login was unknown after a restart (VB4)

Found by an independent tester of the fix of KB39. After logins from A, B, A, C, A, D, A, E, A and a restart, the failures of
other addresses locked out A.

**Cause.** A stored hash never moved to the front, so E evicted A. A's node had cached that it was stored.

**Fix.** Each login moves its hash to the front. The cache is removed, because it cannot know of logins on other nodes.

**Test.** `AccountLockoutTest.storesTheClientsOfTheLatestLoginsOnAllNodes` failed before the fix.

**Cost.** Each successful login reads a register in the background, and writes it if the previous login had another address. Not measured.

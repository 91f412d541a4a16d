# An import for a mistyped address went to the catch-all user (OP4)

**Found by** an independent tester, operator's tools.

**Cause.** `MigrationRoutes` resolved the address as a recipient, with aliases, plus tags and the catch-all. An export did too, and so wrote another user's mail.

**Fix.** Both take a user's own address, as `restore` and `mailbox delete` do.

**Test.** `RepeatedRestoreTest.importAndExportRefuseAnAddressThatOnlyTheCatchAllMatches`.

**Cost.** An alias no longer works in their place.

# With LDAP, `mailbox delete` trusted an incomplete history (CN7)

**Found by** an independent tester, connectors; this is the case that [the earlier fixes](bug-ldap-ambiguous-erasure.md) left.
An entry had an address without any lookup, and was deleted. The command then erased the mail of the address's earlier user.

**Cause.** Only lookups write an address's history, so one with a single user looks the same as one with an unobserved second user.

**Fix.** In a cluster that has used LDAP, the command refuses every address without a user, and names its known mailbox for `--key`.
The earlier objection was that `--key` lacks the check for a current user. The command now makes that check before this refusal,
so the operator still learns when the mailbox belongs to a renamed entry.

**Tests.** `LdapFormerMailboxTest.refusesAnAddressWhoseLastUserWasNeverLookedUpThere` and `refusesAnAddressWhoseMailPredatesLdap` failed before the fix.

**Cost.** Erasing a deleted LDAP user's mail needs `--key`, also after a switch to a user file. `mailbox usage` still shows the only known mailbox.

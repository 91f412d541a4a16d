# With LDAP, `mailbox delete` erased the mail of an intermediate user (VB3)

Found by an independent tester of the fix of CN7. An entry returned to its address after another had had it, or had a deleted
user's address as a second one. Once all were deleted, the command erased a mailbox that the operator did not mean.

**Cause.** It trusted the last element of the address's history, which has each entry once, and only under its first address.

**Fix.** An address without a user is refused if LDAP gave it several mailboxes. A lookup also records an entry's further
addresses, if another entry had them. Appending at each return was rejected on paper: a node's cache can hide the return.

**Tests.** Four tests of `LdapFormerMailboxTest` failed before the fix.

**Cost.** `mailbox delete` and `mailbox usage` need `--key` for such an address. A cache miss reads one register per further
address, and fails temporarily while one is unavailable. Not measured.

**Open (CN7).** An entry that was never looked up while it had the address leaves no trace in the registry or in LDAP, so no
code can tell this case from an address with one user. Refusing both would send every erasure to `--key`, which lacks the check
for a current user. One test shows this as an expected failure.

[Both are now refused](bug-ldap-unobserved-user.md).

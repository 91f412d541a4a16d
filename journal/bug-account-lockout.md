# Failed logins of others locked a user out (KB39)

Known from the design of the [login limits](account-identity.md). The first two cases have tests in `AccountLockoutTest`, which failed before the fix.

| Case | Cause | Fix |
|---|---|---|
| A user's usual address was refused after a restart | Known addresses were only in the memory of a node, for 49,000 accounts | `KnownClientStore` also keeps 32-bit hashes of four addresses per account in the registry. A node reads them before it refuses a client |
| Two guessing addresses kept an account locked for all new ones | They took each attempt as soon as the account's limit allowed it | The last 10 of its 30 attempts are for addresses without a failure for it in the past day |

The bound on guesses is unchanged: 30, then one every 30 s.

**Cost.** A login from another address than the account's previous one on that node reads the registry in the background, and writes it if the address is
new. A refused attempt reads it. Not measured. The hashes outlast the account, and no backup has them. A node remembers the failures of
49,000 pairs of account and address, until it restarts.

## What remains

An attacker with a new address every 30 s still locks an account for its owner's new addresses. Before the password is checked, the owner's
attempt and such a guess are the same input. A server that checks the first must check all the others, which ends the bound on
guesses per account. No fix can keep both, and the bound protects the mail. One test shows this as an expected failure.

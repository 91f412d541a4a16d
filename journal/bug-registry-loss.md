# A double loss gave a user the former user's mailbox (KB22)

Found by reading: changes of the account registry are commands, which the replay after a double loss does not restore.
`RegistryLossTest` models the loss on the in-memory runtime. Four of its tests failed before the fix.

| What is lost | Effect | Fix |
|---|---|---|
| The history of an address | The address had its first mailbox again | If the address is listed as changed, has no history, and its partition has had a loss, lookups and renames fail temporarily until an attach or detach |
| The list of changed addresses | A restarted node did not read the intact histories | Each node keeps the list on its disk, and appends what the replicated one lacks, at its start and after each loss |
| The root's epoch | New versions got old epochs, and seemed to precede a removal | Each loss generation has its own range of epochs |
| The root, and the registers of an LDAP entry and its address | The scan ran again, and gave the entry the mail at its address | The entry keeps the mailbox that is named after its id, if that has mail |

The loss generation is a read-only register, which earlier releases return empty. No replicated operation changes.

**Cost.** One more read per node and second, and one per removed user. Four bytes of heap and disk per changed address. After a loss, an unchanged
address also needs an attach if it collides with a listed one in the 26-bit set.

## What remains

- No node that saw the change survives. The surviving registry and files then equal those of a password change, as in
  [a replaced user](bug-replaced-user.md). A replayed mailbox of the new user is evidence if it exists, but finding it takes a scan of all keys, which was not built.
  One test shows this as an expected failure.
- A history loses only its last changes. Refusing every changed address of the partition was rejected on paper: each would need a manual
  attach, although a surviving replica normally lacks no change. A copy of all histories on each node would tell them apart, and was not built.
- An LDAP entry without mail whose records are lost with the root gets the former user's mail at the next scan.

# Changing a keyed stage, and exceptions in one

## Problem

A test added a fee to a ledger and restarted its nodes in turn. A confirmed balance of 900 became 890 without a
request, and the replicas ended at 835, 845 and 845. The state store has no log of its own, so every start applies
the end of the Raft log again, with the code that is installed then. The same replay turned one `ArithmeticException`
into a crash loop of two nodes.

## Which code applies an entry

These options were compared by argument, not by measurement.

| Option | Outcome |
|---|---|
| Flush the state at a clean stop | Does nothing for a killed node or a lagging follower |
| Replicate the leader's writes instead of items | Needs no old code, but the leader must execute before the commit, and entries of 0.1.0 would still need the old handler |
| One stage object per version | The mailbox stage would be copied for a few changed lines, or take a flag anyway |
| **One stage that reads the version in effect** | Chosen |

The first version of a partition travels in the entry that starts a leader's term. That adds no entry and no bytes per
delivery, and it precedes every operation of a new build, so entries of 0.1.0 are exactly those of version 1 by default.
Later versions are one operation, proposed when all members report the same code.

**Wrong guess:** that a node could stop whenever it meets a version that it lacks, because that takes an operator's
mistake. 48 of 6,000 simulation seeds stopped a node in a correct rolling upgrade. Reading the code gave two ways: the
first leader of a partition already has the new code, or a slot move brings a switched partition to a node with the old
code. A partition now starts with the lowest version in its members' probe reports, and a running node suspends only the
replica. The same 6,000 seeds then passed. The 24 seeds of the build had not found it.

## Detecting an undeclared change

| Check | Finds | Misses |
|---|---|---|
| Hash of the jar (rejected) | Everything in it | Nothing, but a changed front end or a rebuild would need a version |
| Hash of the bytecode that the stage reaches | A change before it has any effect | Settings, injected implementations, the built-in mail stage, and a new version that forgets the old results |
| Checksum in the WAL, compared before a replay is written | A new version that changes recent results | Code paths that no recent item takes |
| Checksum in heartbeats | Any difference in writes, after it has happened | Differences older than the checksum |

The last three are all used. A failed replay check refuses the start only if the code has another version than the
partition. Otherwise a stage that stores the time of day would leave no jar with which the cluster starts. A heartbeat
mismatch is only reported: if the leader is the wrong one, stopping both followers would turn one fault into an outage.

## Exceptions

Each call writes to an overlay of its own. An undo log was rejected, because it reads every old value and a delivery
reads none. Failed items store the exception's class but not its message, which the JIT compiler may omit on one replica.
The type cannot separate a stage's exception from the store's, since a codec also throws `UncheckedIOException`; the
reader records the store's failures instead. Later items of the key proceed, because one bad message must not stop a mailbox.

## Releases

A release carries the last output sequence, and waits until two members have committed their coverage up to it. Uncommitted
coverage would be a minute faster, but a power loss would then repeat outputs without their bodies. The search index opts out:
it stops on a full disk, where expunging must still free space.

**Wrong guess:** that this also keeps the stored result of a released body. In one seed, a rolled-back node computed its copy
again and got the fallback. Stores are rebuilt from bodies, not from each other, so the promise is only that each output is processed.

## Cost

Nanoseconds per item in `GroupState.applyEntry`, with an in-memory store and a stage that emits one output and writes 200 bytes.
Each figure is the median of 150 rounds of 8,000 items, from alternating runs on an otherwise idle 8-core virtual machine.

| Items per entry | 0.1.0 | With overlay, version and checksum |
|---|---|---|
| 1 | 2,794; 2,820; 2,785 | 3,195; 3,205; 2,696 |
| 16 | 807; 563; 796 | 713; 903; 1,025 |

The runs vary about as much as the builds differ. The three changes were not measured separately.

## What the check of a stage's code covers

"The stage's code" is the bytecode in your jar that the stage and its codec refer to. Return the settings that affect results from
`describeParameters`. If that is empty, the stage's final instance fields count instead, once all replicas of a partition have had the same values in them:
primitives, strings, enums, big numbers, `java.time` values, and records, `Optional`s and `List.of`, `Set.of` and `Map.of` collections of those.
Nothing else is checked: no static field, mutable object, or implementation of an interface that is passed to the stage. Any remaining difference between replicas is [reported](../docs/partitions.md#state-checksums).

# A confirmed declaration of loss could vanish (KB25)

**Found by:** the simulation.

**Symptom.** An isolated node confirmed `node declare-lost` and was removed before it reconnected. The other nodes kept waiting for the lost node.

**Cause.** Any node that held data was a sufficient witness.

**Fix.** The command succeeds only if at least as many nodes answer as are silent. It still stores the declaration, so that a minority of survivors can declare the others one by one. The simulated operator no longer repeats confirmed declarations.

A commit of the map group cannot be required, because that group may be waiting for the lost node. A tie must succeed, because the sole survivor of three nodes sees one. A node that is isolated with a map of three nodes sees exactly the same, so its declaration can still vanish if it never reconnects.

**Test.** `IsolatedNodeTest`.

**Cost.** When most nodes are gone, the first declarations exit with an error although they are stored.

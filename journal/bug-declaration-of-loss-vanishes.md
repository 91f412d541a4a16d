# A confirmed declaration of loss could vanish (KB25)

**Found by:** the simulation.

**Symptom.** An isolated node confirmed `node declare-lost` and was removed before it reconnected. The other nodes kept waiting for the lost node.

**Cause.** Any node that held data was a sufficient witness.

**Fix.** The command succeeds only if more nodes with data answer than other nodes are silent. It still stores the declaration, so that a minority of survivors can declare the others one by one. The simulated operator no longer repeats confirmed declarations.
A commit of the map group cannot be required, because that group may be waiting for the lost node.

**Wrong guess.** The first fix let a tie succeed, because the sole survivor of three nodes sees one. An isolated node of three sees the same, so its
declaration still vanished. The survivor needs no tie: its first declaration is stored, and the second leaves no node silent and confirms both.

An operator who declares every other node lost through an isolated one still gets a confirmation. That node cannot tell a false declaration from a true one.

**Test.** `IsolatedNodeTest`.

**Cost.** When half of the remaining nodes or more are gone, the first declarations exit with an error although they are stored.

# Node identity and cluster creation

## The problem

A review of `1be3fb0` found that ordinary operator actions lost acknowledged mail. Three assumptions were wrong:

- A connection's handshake named a node id, and the newest connection of an id won.
- Every founder computed the first map from its configuration, so three empty disks always made a cluster.
- A joined node kept its first map without a checksum, and got it only through a commit of the map group.

Each case ran once on each build, with three to six processes on loopback. "Missing" counts acknowledged messages that IMAP
did not return.

| Case | `1be3fb0` | `939663b` |
|---|---|---|
| Copies of two nodes with all addresses changed; 166 messages sent to an original | The copies joined. 150 messages got no 250; 0 missing (the review lost 42 of 150) | The copy exits with 69; 0 of 166 missing |
| The same, with only the listen ports changed | 2 of 144 missing | The copy exits with 69; 0 of 166 missing |
| One flipped bit in a joined node's first map | Epoch 12 became 66; no mailbox readable | Epoch unchanged; all readable |
| A joined node loses its disk while a partner restarts | It exits; no mailbox readable | Recovers |
| Drained founders start empty while the others are paused | A second cluster; 20 of its 20 messages missing | They accept nothing, and rejoin later |

## Who may act as a node

These options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Compare the configured address with the stored map | A cloned machine has the same configuration. Kept as a second check, because it gives the clearest error while the original is down |
| Check the source IP address | Fails with NAT and with several interfaces, and cannot tell two processes on one host apart |
| Put the node id into the certificate | A clone has the certificate too. Existing certificates lack it, and plaintext clusters have none |
| Register each start in the map group | The map group awaits restarted members, so a full restart would deadlock |
| The node connects to its own address | Needs hairpin NAT, and trusts the process in question |
| The receiver connects to the address in its map | Chosen. It needs no coordination, and costs at most one more handshake per connection and nothing per frame |

Each unverified connection gets its own probe. A shared probe could have been answered by the sender's predecessor, and would
stop a rightful process. The process id is no secret, because any peer can probe for it, so the certificates of both
connections are compared as well.

A node that the receiver's map lacks cannot be verified. Refusing it was the first idea, but a founder with an empty disk
whose fellow founders are all gone knows none of the current nodes, and can learn the map only from them. Such senders
may therefore exchange the map and nothing else. The map keeps the addresses of removed nodes, so that their certificates do
not get even that.

## Creation

| Option | Why not |
|---|---|
| A flag or setting for the first start | It stays in the unit file or the machine image, and acts again after a wipe |
| A command that formats each disk | Provisioning scripts repeat it on a replaced machine |
| A creation id derived from the configuration | A second cluster would get the same id, and could merge with an old disk of the first |
| A majority of the founders suffices | Two wiped founders and a repeated script would outvote the paused third |
| A request to running nodes; all founders must answer that they have no map | Chosen. A dead machine must be taken off the list first |

A text `identity` file proves that release 0.1.0 ran there, so its founders need no request.

## What the simulation found

The first failing seed was an error in the fault: it started a "copy" with another address of a node that had not yet joined.
That is a race of two new machines for one id, and the second was rightly refused.

## Limits

Nodes that all return at their own addresses with an old map, and reach no node with a newer one, cannot know that the cluster
has moved on. One old disk is enough to give that map to empty neighbours. Detecting it would need leases from the map group
on the data path.

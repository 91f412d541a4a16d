# An admin token without credentials, and a status that denies nothing

## The token

Without a credentials directory, the admin API was plain HTTP on loopback with no check. The user `nobody` could take a backup of
all mailboxes. The peer port had no such hole: a node accepts a peer only if that process answers at the peer's address in the map.

| Option | Why not, or why |
|---|---|
| Always use TLS credentials | Scripts and load balancers read `/status` and `/ready` over plain HTTP |
| A Unix socket with file permissions | No dashboard, and no join through `seeds` |
| One token per node, only in its data directory | A node that joined through `seeds` could not return with an empty disk |
| **A token file, by default in the data directory** | Chosen. A local cluster and a cluster with `seeds` name one shared file |

The server reads the file at each protected request, so a new token needs no reload. Paths are protected unless a list names
them; a new route is therefore safe by default. `/cluster` and `/history` are on that list, so the dashboard works without a sign-in, and its
lookups ask for the token. What remains: while a node is down, another user can bind its port and receive the token from a command.
Credentials prevent that.

## A removed host

`node remove` must remove first, since the operator replaces the token afterwards. It then asks every node for the digest of its
token, and fails while one equals the digest in the revocation. The first version asked each node whether it considered the host
dangerous. In the test, two of three nodes said no, because the new map had not reached them. A token per host would end the problem (KB10).

## Outages

The status called a partition available if two of its processes ran. After two crashes and one restart, it showed all partitions in
service while two thirds of the mail got 451. Each node now lists the partitions whose replica leads or follows a leader, without a replay.

## Losses

After two disks of one pair were emptied, both nodes compared their pair, found it equal, and reported themselves repaired. No component knew of the loss.

| Option | Assessment |
|---|---|
| Notice that two partners started empty at once | Misses rollbacks, damage and a declared loss, and compares two clocks |
| Run `list-lost` after each restart | Reads all stored mail |
| **Each node reads one random body every 2 s** | Chosen. Independent of the cause, and needs no message |

A cluster of N nodes has about 4N pairs and takes N/2 samples a second, so a lost pair is hit after about 8 s on average at any size
(calculated; the three-node test ends in 18 s with all its restarts). A single lost message is practically never hit, so the
dashboard no longer says that nothing is lost. A partition's confirmed loss of operations is reported without sampling.
An acknowledgment stores each partition's position, and later samples come only from newer mail. A node that joins afterwards lacks
those positions, and can raise the notice again.

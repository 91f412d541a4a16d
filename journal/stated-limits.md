# Which limits in the documents of 09183ccf were bugs

An independent reader listed 81 limits and exceptions in those documents (L1 to L81). Each one that admits lost data, a wrong answer, a leak or a hang
counts as a bug, unless the protocol or the fault model leaves no fix. These verdicts are from reading the documents and the journal.
"Known issue" names a row of the README.

## Bugs

| Rows | Subject | Result |
|---|---|---|
| L1, L2, L4, L27, L42, L54 | Goodput, unanswered connections, failover times and refused good senders | Known issues KB7, KB8, KB24, KB34 and KB52 |
| L3 | Mail for two slow members starves | Fixed, except for the first seconds (KB30) |
| L5, L6 | State copies start again without end | Fixed. A member that is slower than its group's writes cannot catch up by any method |
| L7, L23, L24 | A restart, a move or a split awaits a stopped node | Known issues KB19, KB27 and KB26 |
| L9 | No reply after a body | Partly fixed (KB9) |
| L13, L15, L17, L55, L72 | Two losses in a copyset, and rollbacks | Known issues KB20, KB21 and KB42 |
| L18, L21 | `check-stop` reads no bodies; a declaration of loss vanishes | Fixed |
| L26, L28 | Interrupted takeovers; items that kill a JVM | Known issues KB29 and KB28 |
| L32 | A lasting read error in `state/` | Known issue KB31 |
| L35 | Replicas that differ keep serving | Fixed for one of three. Undetected changes are KB12 |
| L36 | Memory outside the budget | Folder views are counted; the rest is KB55. RocksDB's share and the connection buffers have bounds of their own |
| L48 | Commands that apply in part | Fixed for COPY; the rest is KB46 |
| L57, L58 | A new user gets the former user's mail | Fixed where the input shows the change; the rest is KB5 and KB40 |
| L62 | A removed host's token | Partly fixed (KB10) |
| L66 | clamd skips content | Partly fixed (CO4). Mail waits for a scanner because it is promised to be scored |
| L73, L74 | Erasure leaves data | Partly fixed (KB47). No process can erase a disk that is not running, or a backup |
| L25, L59, L60, L79 | Blocked sibling outboxes; eight user files; known login addresses; one wrong clock | Fixed |

## No fix exists

| Rows | Reason |
|---|---|
| L8 | SMTP has no transaction id, so a lost reply and a new message look alike (RFC 1047) |
| L10 | IMAP orders messages by UID, and UIDs belong to a folder |
| L11 | An item that always throws cannot be applied. It is kept, and only an operator discards it |
| L12, L14, L20, L22 | Two lost disks, an fsync that is not durable and malicious nodes are beyond the fault model. What only the lost disks knew cannot be listed |
| L29 | The JVM cannot stop a thread. The item takes its fallback, so it blocks no other |
| L30, L31 | Those errors are not deterministic, so a replica that continued could differ from the others. The node stops, and its partners serve |
| L34 | Another process takes each byte that is freed. The mail stays on two disks meanwhile |
| L49 | No copy exists. A literal that has begun cannot end early, so the connection closes |
| L50 | An IMAP4rev1 literal cannot contain NUL. The stored bytes are unchanged |
| L65 | The stored message must be the received bytes, and `SEARCH HEADER` must match any field |
| L68 | A Maildir has no time zones, and 26 keyword letters. The export exits with 1 if it omits a keyword |
| L71 | Copies of running nodes are from different moments, which equals several rolled-back disks |

## Nothing confirmed is lost, and no answer is wrong

| Rows | Reason |
|---|---|
| L16, L33, L37 to L41, L43 to L47, L53, L77, L78 | Speed, scope, the method of testing, upgrade steps and the documented semantics of graphs |
| L19 | While a page is cached, the node serves the right bytes. Afterwards the damage is one loss, which scrubbing repairs. `check-stop` reads past the cache |
| L56 | Accepted mail is always delivered, so a quota cannot be exact |
| L51, L64 | Stated limits of input, above what ordinary mail has. The whole message is stored and served |
| L52, L63 | Word matching and the spam model's accuracy are documented behaviour |
| L61, L69 | The operator chooses to run without credentials, and where a backup is stored. Only its owner can read a snapshot |
| L67, L70 | The command names what it omits and exits with 1, unless the operator has asked to skip it |
| L75, L76 | Retention is late while a node is down, and nothing is expunged early. Headers are KB47; bodies stay until the application releases them |
| L80, L81 | Diagnostics. Their pages say what they omit |

# Journal

One file per design decision, with the options tried, their figures and the failures. Figures are those of the code at the
time; [the manual](../README.md#documentation) describes the present product.

## Overload control

- [One priority cutoff](admission-cutoff.md)
- [Admission under network delay](network-delay.md)
- [Admission window](admission-window.md)
- [Credits from a partition's leader](delivery-credits.md)
- [Admission by cost](admission-by-cost.md)
- [Whose mail is refused](sender-admission.md)
- [Refusing and accepting SMTP connections cheaply](smtp-refusal.md)
- [Scheduling and deferring the index](deferred-scheduling.md)
- [The cap and the pace of deferral](deferral-pace.md)
- [Controllers against fixed values](stage-controllers.md)
- [When a hop flushes](linger.md)
- [Timeouts, hedges and retries](retries.md)
- [Larger batches in a lasting overload](overload-batching.md)
- [A good sender's MAIL waits instead of being refused](waiting-at-mail.md)
- [The load on a real scanner](scanner-load.md)
- [Sender gossip in a large cluster](sender-gossip.md)
- [New mail goes first after a surge](recovery-after-surge.md)

## Slow nodes

- [One table of peer health](peer-health.md)
- [Balancing unequal nodes](load-balancing.md)
- [Deciding that a leader is slow](leadership-transfer.md)
- [Two slow members of one partition](cpu-starved-nodes.md)
- [A starved node does its irreplaceable work first](irreplaceable-work-first.md)
- [Reading from two copies in proportion to their speed](replica-selection.md)
- [Which threads run first on a saturated node](thread-priorities.md)
- [Thresholds of the slow-node controllers](slow-node-thresholds.md)
- [Where `stragglers` loses its goodput (KB7, open)](stragglers.md)

## Graphs

- [From one chain to any acyclic graph](general-graphs.md)
- [A second application, and tracing](application-api.md)
- [Changing a keyed stage, and exceptions in one](stage-versions.md)
- [Deduplication and order](deduplication.md)
- [Fallbacks after a split (GF1)](split-repeats-released-outputs.md)

## Cluster

- [Fitting MicroRaft into one event loop and one log](raft-integration.md)
- [Demoting an absent voter](voter-demotion.md)
- [Node identity and cluster creation](node-identity.md)
- [Changing the cluster map](map-changes.md)
- [Splitting partitions, and format versions](partition-splits.md)
- [Replay after a partition has lost two members](partition-replay.md)
- [The transport between nodes](transport.md)
- [Deliveries in a large cluster](delivery-relay.md)
- [The admin API](admin-api.md)
- [The admin token, and reporting outages and losses](admin-token.md)
- [The message log restarts without an absent member](log-exclusions.md)
- [A zone's outage and its return](zone-outage.md)
- [A replay skips other partitions' mail](replay-cost.md)
- [Rebuilding a replica that differs](rebuilding-divergent-replicas.md)
- [Followers that store the leader's writes](copied-writes.md)
- [Fewer frames and fsyncs per Raft entry](follower-batching.md)
- [Stopping and restarting nodes under load](graceful-stop.md)
- [The Debian package](debian-package.md)
- [Code for earlier releases](earlier-releases.md)

## Storage

- [The cost of the message log](log-performance.md)
- [Repair and restart of the message log](log-repair.md)
- [Reclaiming space in the message log](log-reclamation.md)
- [Compression of bodies](body-compression.md)
- [Large bodies](large-bodies.md)
- [What "safe to stop" and "in service" prove](storage-verification.md)
- [Backup and restore](backup.md)
- [The archive](archive.md)
- [Erasure, and work that grows with stored mail](stored-mail-growth.md)
- [Writing bodies past the page cache](direct-writes.md)
- [Imports compare the Maildir with a record of its files](imported-files.md)
- [Evicting archived records from the nodes](archive-eviction.md)
- [Internal bounds and rare cases of the message log](log-rules.md)

## Mailboxes and IMAP

- [Mailbox layout and IMAP sessions](mailbox-layout.md)
- [Applying a delivery](delivery-writes.md)
- [UIDVALIDITY, folder names and imports](uid-validity.md)
- [APPEND and import](appended-messages.md)
- [IMAP memory, connections and CPU](imap-resources.md)
- [The cost of FETCH](fetch-cost.md)
- [The cost of a reader's session](reader-sessions.md)
- [Overload control for readers](login-storm.md)
- [IMAP latency on a saturated node](imap-latency.md)
- [Dividing the mailbox package](mailbox-packages.md)
- [Envelopes without body reads](header-excerpts.md)
- [Searching mail that is not indexed yet](search-backlog.md)
- [The read path](read-path.md)
- [SELECT as one request](select-one-request.md)
- [Sessions in IDLE](idle-sessions.md)
- [Mod-sequences, and flags without records](mod-sequences.md)
- [Sorting and threading on the server](sort-and-thread.md)
- [COPY, MOVE and RENAME of INBOX are recorded](recorded-transfers.md)
- [Bulk commands, downloads and uploads](bulk-commands.md)
- [Sieve filters and outbound mail](filters.md)
- [The change feed](change-feed.md)
- [An import reads a Maildir or an IMAP server through one interface](import-over-imap.md)
- [Fewer visits per IMAP command](imap-visits.md)

## Accounts and scoring

- [Mail belongs to an account](account-identity.md)
- [Ids in the user file, and held files](account-ids.md)
- [LDAP: when in doubt, 451](ldap-doubt.md)
- [A user file for 40 million users](user-directory.md)
- [Quotas, TLS and scanners on a real cluster](provider-features.md)
- [MIME extraction and the signature scan](mime-extraction.md)
- [Spam classifier](spam-classifier.md)
- [Trusted relays and DNS blocklists](trusted-relays.md)
- [Rspamd before the 250](scan-before-reply.md)
- [Harmless mail that took a fallback](fallback-rescans.md)

## Search

- [The index on Lucene](index-on-lucene.md)
- [Inverting documents](index-inversion.md)
- [Index trade-offs](index-trade-offs.md)
- [Index damage and shared content](index-pages.md)
- [Removing expunged mail from the index](index-expunges.md)
- [Word boundaries in search](search-word-boundaries.md)
- [Summaries: one parse for the score and the index](summaries.md)
- [The busiest partition, and lost summaries](hot-partition.md)
- [Copying the search index](index-copies.md)
- [The busiest partition waited for its commits](commit-priority.md)

## Capacity

- [CPU per message](cpu-per-message.md)
- [Where the time goes](where-the-time-goes.md)
- [Running a saturated node in cycles](cycles.md)
- [CPU per byte: scoring, inversion and merges](text-scanning.md)
- [The cost of the state store](state-store-cost.md)
- [Threads, batch intervals and JVM options](threads-and-batches.md)
- [JIT compiler options](jit-options.md)
- [Memory, threads and idle CPU of a small node](small-nodes.md)
- [What breaks first](scale-limits.md)
- [Multi-core nodes](multi-core-nodes.md)
- [What stands in the way of cheaper replication](between-nodes.md)
- [CPU from the connection to the 250](front-end-cost.md)
- [Idle nodes](idle-nodes.md)
- [Call sites that run with cold caches](cold-call-sites.md)
- [Idle CPU time on nodes that refuse mail](idle-cpu.md)
- [JVM options and cold lookups](jvm-options-screening.md)

## Measurement

- [A benchmark that can fail](benchmark-verdicts.md)
- [The load generator and the definition of peak](load-generator.md)
- [Baseline](baseline.md)
- [The control layer against 0.1.0](control-layer-runs.md)
- [300 machines](three-hundred-machines.md)
- [Overload scenarios after the redesign](overload-runs.md)
- [Measurements up to b4d3e84c](release-measurements.md)
- [What each mechanism is worth](ablation.md)
- [Slow nodes and cluster size on separate machines](separate-machines.md)
- [Comparing the example with Kafka](kafka-comparison.md)
- [Details of the benchmarks' method](benchmark-method.md)

## Testing

- [The fault simulation](simulation.md)
- [Independent fault check](fault-check.md)
- [Independent check of demotion, the apply backlog and credits](demotion-check.md)
- [Independent check of the archive, user ids, LDAP and the admin token](check-archive-and-accounts.md)
- [Tests that were relaxed](relaxed-tests.md)
- [Which stated limits were bugs](stated-limits.md)
- [Which limits of time and throughput break a promise](limits-of-time-and-throughput.md)
- [Independent check of exclusions, loaded Raft groups and direct writes](outage-check.md)
- [Independent check of mod-sequences, transfers, imports, sorting and IDLE](mailbox-check.md)
- [Independent check of relays, blocklists, scans before the reply and rescans](edge-check.md)
- [Checking eviction on real processes](check-eviction.md)
- [Check of filters, searches of recent mail, and token logins](check-filters-and-logins.md)
- [Check of the upgrade, bulk commands, index copies and machines](check-machines-and-copies.md)
- [Independent check of the change feed](check-change-feed.md)
- [Check of long rounds, relays and idle nodes](check-rounds-and-idle.md)
- [Check of mail in and out at the end of the round](check-end-of-round.md)
- [Check of the archive, filters, feed, imports and MX deployments](check-features-and-scripts.md)
- [Review of the test changes since b4d3e84c](test-review.md)

## Bugs

Each `bug-*.md` file records one bug: who found it, how it showed, its cause, the fix with its cost, and the test.

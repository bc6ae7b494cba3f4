# Journal

One file for each key decision: the problem and how we knew, the options with their numbers and commits,
why one won, and what we got wrong. Start with the first.

| file | decision |
|---|---|
| [main-job.md](main-job.md) | the job, the target, the baseline, and the shape of the whole |
| [fencing.md](fencing.md) | fencing, and why not leases; five nodes against one fenced writer |
| [rejoin.md](rejoin.md) | rejoining after a lost disk; the first sketch, which failed; the model |
| [write-path.md](write-path.md) | cumulative values against one batch at a time; repeats; how reads are proved |
| [wake-ups.md](wake-ups.md) | naps and one core a process; how many nodes share a worker |
| [peak.md](peak.md) | a heavy day on one machine: shared store calls, riders, leaders by load, and a Raft of our own that lost |
| [answers.md](answers.md) | running a command before logging it, so that no answer ever changes; versions; panics |
| [snapshot.md](snapshot.md) | snapshots that nobody loads; copying the leader's tables against every node making its own |
| [cold-leader.md](cold-leader.md) | rationing a worker's bandwidth, and refusing calls that there is none for |
| [growth.md](growth.md) | everything that grows with history, and its bound |
| [failover.md](failover.md) | elections on evidence, and handover |
| [slow-store.md](slow-store.md) | timers that follow the store's latency |
| [lasting-faults.md](lasting-faults.md) | progress while faults stay: dead links, relays, and the gaps after a partition |
| [one-model.md](one-model.md) | one model of health, in place of a rule for each seed |
| [slow-workers.md](slow-workers.md) | telling a slow leader from a slow world, and moving away from it |
| [keeper.md](keeper.md) | staffing, staggering and rationing |
| [catalog.md](catalog.md) | the list of routes: IDs, revisions, deletion, and placement by zone |
| [moves.md](moves.md) | moving a record to another shard: designed and modelled, **not built** |
| [losses.md](losses.md) | why empty disks never make a new route; accepting a loss; copies of the catalog; damaged shards |
| [slips.md](slips.md) | the second round of mistakes: twin shards, copies with one ID, disks that turn up, and numbers that are used twice |
| [ledger.md](ledger.md) | how seats and answers are laid out |
| [gateway.md](gateway.md) | HTTP/2 as the fast path; why our HTTP/1.1 parser stays |
| [overload.md](overload.md) | shedding by queue delay, with a quota for each route |
| [shared-reads.md](shared-reads.md) | identical reads go as one, and what they wait for |
| [following.md](following.md) | the leader holds a long poll; why even a page with entries is confirmed |
| [strangers.md](strangers.md) | the limits of every port; HTTP/2 floods |
| [table-bytes.md](table-bytes.md) | one copy of a booking: receipts that point into the history, and answers that quote it |
| [slow-gateway.md](slow-gateway.md) | how the Go client gets round a slow or vanished gateway |
| [health.md](health.md) | knowing that a route is dead, and why |
| [mailboxes.md](mailboxes.md) | independent servers, three to a lane; leaving a slow one |
| [store.md](store.md) | the shard server, Pebble and PostgreSQL |
| [engine.md](engine.md) | why the shards have a storage engine of their own, in place of Pebble |
| [standbys.md](standbys.md) | when a PostgreSQL failover is safe, and how the shards know |
| [outside-stores.md](outside-stores.md) | why a late call is not cancelled; how many connections a shard has |
| [dynamodb.md](dynamodb.md) | why a transaction is not a fence; throttling |
| [formats.md](formats.md) | pinning every format; a filter of our own |
| [deployment.md](deployment.md) | one cluster file, one secret |
| [behind.md](behind.md) | finding out a disk that is behind, by a counter; `mayfly init`; what that replaced |
| [identity.md](identity.md) | telling a cluster from its own copy; backups |
| [scale.md](scale.md) | what broke at each size; packet loss; mail that feeds on slowness |
| [simulator.md](simulator.md) | what the simulator can and cannot show |
| [search.md](search.md) | making the seeds find subtle bugs; seeds to detection for every guard |
| [soak.md](soak.md) | what millions of seeds found with faults that stay |
| [load-generator.md](load-generator.md) | open-loop load and the checker; how they flattered, and a heavier day |
| [bugs.md](bugs.md) | every bug that a test found, and the test that now guards it |

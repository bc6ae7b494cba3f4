# Decisions

One file for each key decision. [The journal's first page](../README.md) names the ten to read first.

| file | decision |
|---|---|
| [main-job.md](main-job.md) | the job, the target, the baseline, and the shape of the whole |
| [fencing.md](fencing.md) | fencing, and why not leases; five nodes against one fenced writer |
| [rejoin.md](rejoin.md) | rejoining after a lost disk; the first sketch, which failed; the model |
| [write-path.md](write-path.md) | cumulative values against one batch at a time; repeats; how reads are proved |
| [wake-ups.md](wake-ups.md) | naps and one core a process; how many nodes share a worker |
| [frames.md](frames.md) | the worker as the unit of replication: frames in each node's own record against chunks in a slot's; going round etcd's Raft; proofs and clocks in frames |
| [the-peak.md](the-peak.md) | the peak with frames: a booking's time by stage; collectors and bursts make the tail; how many crews; prefetching, huge pages, pinning and other settings that lost |
| [cold-nodes.md](cold-nodes.md) | a booking's cost in the worker: a node in three blocks of memory, preloading, heartbeats round the library; what a crew costs |
| [turns.md](turns.md) | fewer loops and shorter turns at the peak: three crews; answering from the courier's loop; the generator's collections; prefetching again, and what was not built |
| [front-again.md](front-again.md) | mailbox servers that write in rounds; a punctual generator; a mailbox server for each crew |
| [long-run.md](long-run.md) | ten minutes at the peak: stolen cores, old bookings, riders that fill a link; memory under 6 GB; the bytes that a booking writes |
| [slow-writes.md](slow-writes.md) | which writes are slow at the peak, by cause; asking several shards at once; warming with spare bandwidth; what did not make shards cheaper |
| [peak.md](peak.md) | a heavy day on one machine: shared store calls, riders, leaders by load, and a Raft of our own that lost |
| [answers.md](answers.md) | running a command before logging it, so that no answer ever changes; versions; panics |
| [snapshot.md](snapshot.md) | snapshots that nobody loads; copying the leader's tables against every node making its own |
| [cold-leader.md](cold-leader.md) | rationing a worker's bandwidth, and refusing calls that there is none for |
| [growth.md](growth.md) | everything that grows with history, and its bound |
| [failover.md](failover.md) | elections on evidence, and handover |
| [after-a-death.md](after-a-death.md) | what a worker's death costs at the peak, phase by phase; replays in the background, and beside the election |
| [slow-store.md](slow-store.md) | timers that follow the store's latency |
| [lasting-faults.md](lasting-faults.md) | progress while faults stay: dead links, relays, and the gaps after a partition |
| [one-model.md](one-model.md) | one model of health, in place of a rule for each seed |
| [slow-workers.md](slow-workers.md) | telling a slow leader from a slow world, and moving away from it |
| [keeper.md](keeper.md) | staffing, staggering and rationing |
| [steward.md](steward.md) | the keeper's jobs as coroutines on its loop |
| [healing.md](healing.md) | when records move, where to, and how fast |
| [catalog.md](catalog.md) | the list of routes: IDs, revisions, deletion, and placement by zone |
| [sleep.md](sleep.md) | idle routes with no workers: shifts, the proof of an empty page, timers, and the rounds |
| [crews.md](crews.md) | crews in the catalog; workers that take routes on; the default; kills of large workers |
| [attack-frames.md](attack-frames.md) | an independent attack on frames and crews: no wrong answer, and two ways in which a repacking stopped routes |
| [attack-on-the-fast-path.md](attack-on-the-fast-path.md) | an independent attack on cues, reused memory, the packed index and quick restarts: no wrong answer, two gaps in the tests, and a collapse on thin links |
| [attack-on-recovery.md](attack-on-recovery.md) | an independent attack on recalled logs, the link's budget and the cheaper worker: letters taken at an old time, and a flood that was not forgotten |
| [moves.md](moves.md) | moving a record to another shard: its peers are fenced, and the new record inherits only if it must |
| [losses.md](losses.md) | why empty disks never make a new route; accepting a loss; copies of the catalog; damaged shards |
| [slips.md](slips.md) | the second round of mistakes: twin shards, copies with one ID, disks that turn up, and numbers that are used twice |
| [expiry-ranges-timers.md](expiry-ranges-timers.md) | IDs with their deadline in their text; deleted ranges as marks on tables; timers as commands |
| [state-speed.md](state-speed.md) | the state costs cache misses: flat memtables, and filters at hand; its memory |
| [ledger.md](ledger.md) | how seats and answers are laid out |
| [gateway.md](gateway.md) | HTTP/2 as the fast path; why our HTTP/1.1 parser stays |
| [own-machines.md](own-machines.md) | users' machines: bytes over HTTP, a package for Lambda, and rehearsals that catch chance |
| [appends.md](appends.md) | where an append's bytes go, why one stream stopped at 18,000 a second, and erasing streams |
| [streams.md](streams.md) | streams: one scope for a group, offsets that outlive restores, staged appends, and forks across groups |
| [overload.md](overload.md) | shedding by queue delay, with a quota for each route |
| [shared-reads.md](shared-reads.md) | identical reads go as one, and what they wait for |
| [following.md](following.md) | the leader holds a long poll; why even a page with entries is confirmed |
| [watching.md](watching.md) | the leader pushes the log to one stream a gateway; watching a sailing; why the ETag is a hash |
| [recovery-under-load.md](recovery-under-load.md) | a backlog waits in the gateway, behind a window for each worker |
| [flood.md](flood.md) | a gateway reads no faster than its courier, and holds its refusals back |
| [new-connections.md](new-connections.md) | TLS handshakes in rounds, so that clients who dial when answers are late feed no overload |
| [restarts.md](restarts.md) | the timeline of a restart and of a storm, and one bad machine of fifteen |
| [failures-at-the-peak.md](failures-at-the-peak.md) | a stall, a restart of everything and one bad machine on 0.4.0: the least times, the phases, and what the witnesses allow |
| [storms.md](storms.md) | a crew that loses three of five at the peak, and three designs that lost |
| [echoes.md](echoes.md) | late recoveries by cause: repeats wait for the mail, and rivals in an election need no timer |
| [fairness.md](fairness.md) | exports and one caller's batch wait behind customers |
| [on-sale.md](on-sale.md) | an on-sale: views that send by themselves, busy logs that are not followed, and fewer gateways |
| [front.md](front.md) | where the gateways, the mail and the generator spend their time; the roofline of a read |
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
| [incremental-backups.md](incremental-backups.md) | backups that copy only what has changed: why a checksum cannot tell, and pruning that erases |
| [full-disks.md](full-disks.md) | a mark at which leaders take no new data |
| [backups-in-a-bucket.md](backups-in-a-bucket.md) | backups in a bucket, with no renames or locks; one command for a restore |
| [tokens.md](tokens.md) | tokens with rights: a line that fails closed, and what a monitor must not see |
| [slow-calls.md](slow-calls.md) | a call's stages, from times that were at hand |
| [identity.md](identity.md) | telling a cluster from its own copy; backups |
| [scale.md](scale.md) | what broke at each size; packet loss; mail that feeds on slowness |
| [what-else-grows.md](what-else-grows.md) | a benchmark of many machines; views that wait once; idle machines; pings that stay |
| [round-trips.md](round-trips.md) | a write's eight round trips: one that cues save, one that cannot be overlapped, and mail within a zone |
| [quiet-crews.md](quiet-crews.md) | what many quiet machines cost; a system call that woke a thread; ways to send less, and what they add to the wait |
| [fewer-wake-ups.md](fewer-wake-ups.md) | why 160 machines cost more than 40; spaced looks and turns, lulls in pings, three followers for a read, and what each gains |
| [tls-when-starved.md](tls-when-starved.md) | why a cluster that was short of cores did not start with TLS |
| [circle.md](circle.md) | asking three machines in place of a thousand: datagrams against connections, critical calls, relayed counts, launchers that doze; what that gives up |
| [circle-tested.md](circle-tested.md) | five bugs in its corners; dead machines that clog a socket; firewalls and partitions on a bridge |
| [simulator.md](simulator.md) | what the simulator can and cannot show |
| [search.md](search.md) | making the seeds find subtle bugs; seeds to detection for every guard |
| [soak.md](soak.md) | what millions of seeds found with faults that stay |
| [load-generator.md](load-generator.md) | open-loop load and the checker; how they flattered, and a heavier day |
| [wrong-stores.md](wrong-stores.md) | accidents around restores on PostgreSQL and DynamoDB: a check changes no database, and a stored lineage is kept |
| [machines-in-the-catalog.md](machines-in-the-catalog.md) | the list of machines: joins, edits of a file, dead machines, and seeds that are replaced and come back |
| [settings-without-ranks.md](settings-without-ranks.md) | whose value of a setting counts, and why no machine shortens the retention alone |
| [new-cluster.md](new-cluster.md) | only `init` founds a cluster, and every restore makes a new one |
| [catalog-only-advances.md](catalog-only-advances.md) | why nobody's memory of the catalog is ever written back |
| [one-protocol.md](one-protocol.md) | one protocol number, in place of allowances for older programs |
| [ledger-version-1.md](ledger-version-1.md) | raising every route past version 1 of the ledger |
| [clock-leaps.md](clock-leaps.md) | a leap of the clock that nothing confirms expires no hold |
| [freed-bytes.md](freed-bytes.md) | deleted values leave a shard's files |
| [erasure.md](erasure.md) | when a retired sailing's details are gone |
| [endpoints.md](endpoints.md) | a gateway for any application |
| [outside-services.md](outside-services.md) | asking again when NATS, a name server or DynamoDB refuses or stalls |
| [postgresql-as-people-run-it.md](postgresql-as-people-run-it.md) | poolers, connection limits and Patroni |
| [up-as-a-service.md](up-as-a-service.md) | signals, containers and health checks |
| [as-people-type-it.md](as-people-type-it.md) | tokens, secrets and settings as people save and type them |
| [successions.md](successions.md) | an accepted loss makes a new group |
| [successions-model.md](successions-model.md) | a model of that, searched whole |
| [registry.md](registry.md) | no record rejoins until the catalog says that its group is live |
| [predecessors.md](predecessors.md) | keeping what an accepted loss ends, and going back to it |
| [trust-disks.md](trust-disks.md) | going on without a machine that died in a power cut |
| [attack-on-joins.md](attack-on-joins.md) | what an attack on joining and leaving found: old lists that hid a witness, and five ways to stop |
| [attack-on-moves.md](attack-on-moves.md) | what an attack on moves, healing and trusted disks found |
| [shipping.md](shipping.md) | archives, an image, macOS, and the bill on AWS |
| [live-page.md](live-page.md) | the live page names dead machines, and books nothing on a real cluster |
| [watchdog.md](watchdog.md) | restarting an `up` that hangs |
| [safe-to-stop.md](safe-to-stop.md) | saying whether a machine or a disk can be spared |
| [telling-an-outage.md](telling-an-outage.md) | paging without traffic; a status that names the cause |
| [many-routes.md](many-routes.md) | 100,000 routes: the list in pages, what else grew with them, and waking a crowd |
| [how-many-routes.md](how-many-routes.md) | refusing more routes than the machines can run |
| [guards.md](guards.md) | guards that let code move |
| [quick-tests.md](quick-tests.md) | `make quick`, and CI in parts |
| [flaky-tests.md](flaky-tests.md) | Tests that fail now and then, and their causes |
| [accidents-around-restores.md](accidents-around-restores.md) | what new accidents found in restores and accepted losses |
| [manual.md](manual.md) | a page for each task; what following them found |
| [a-new-users-trial.md](a-new-users-trial.md) | what a new user found in the manual, streams and own machines, and what held under faults |
| [changed-tests.md](changed-tests.md) | an independent check of every test that changed since `cb00b65`, and where each lost scenario lives |
| [since-cb00b65.md](since-cb00b65.md) | what became of each known issue of `cb00b65`; its data and programs on the new code |
| [admitted-limits.md](admitted-limits.md) | trials of the limits that the documents had admitted |
| [bugs.md](bugs.md) | every bug that a test found up to `52f117e`, and the test that now guards it |
| [no-fast-path.md](no-fast-path.md) | deleting the hand-written path round Raft, and what that costs |
| [checksums-on-every-link.md](checksums-on-every-link.md) | where each checksum goes |
| [steps.md](steps.md) | answering a write only once it is witnessed; the pace of that, and its cost |
| [census.md](census.md) | one numbered round that reaches every machine, and its cost on 160 and 1,000 |
| [saved-witnesses.md](saved-witnesses.md) | waiting for silent witnesses: tried, and not kept |
| [landmark.md](landmark.md) | what a machine remembers outside its data folder, and why nothing waits for it |
| [founding-needs-evidence.md](founding-needs-evidence.md) | when a restore may be founded without the operator's word |
| [copies-of-five-moments.md](copies-of-five-moments.md) | why machines that are copied one by one are found behind |
| [names.md](names.md) | plain names for packages and private words |
| [two-assumptions.md](two-assumptions.md) | the two assumptions that no fix removes, with their proofs |
| [costs.md](costs.md) | what the fixes cost together |
| [feed.md](feed.md) | a feed of all groups |
| [feed-pages.md](feed-pages.md) | what ends a feed's page, and what a position may say |
| [gateway-garbage.md](gateway-garbage.md) | a gateway's garbage |
| [ledger-version-3.md](ledger-version-3.md) | pools, changes, lists and a search cost a plain booking nothing |
| [manifest-as-csv.md](manifest-as-csv.md) | a manifest marks text that a spreadsheet would not leave alone |
| [marks.md](marks.md) | one rule for witnesses: marks, panels and rounds |
| [own-raft.md](own-raft.md) | one Raft of our own |
| [shard-clocks.md](shard-clocks.md) | the shards tell the time too |
| [the-cliff.md](the-cliff.md) | the cliff at the peak |
| [two-steps-the-checks-did-not-know.md](two-steps-the-checks-did-not-know.md) | two legal steps that the simulator's checks did not know |
| [typescript-and-postgresql.md](typescript-and-postgresql.md) | a TypeScript client, and the feed in PostgreSQL |
| [a-cheaper-worker.md](a-cheaper-worker.md) | a cheaper worker |
| [bucket.md](bucket.md) | a shard in an S3 bucket |
| [gateway-cost.md](gateway-cost.md) | what a booking costs a gateway |
| [journeys.md](journeys.md) | journeys: one home decides, and the legs follow |
| [messages.md](messages.md) | messages between groups |
| [answers-after-replies.md](answers-after-replies.md) | when a write that sends messages is answered |
| [moving-machines.md](moving-machines.md) | machines that move: whom each link has reached, and whose word it takes |
| [one-deadline.md](one-deadline.md) | one deadline for each crew: tried, and not taken |
| [places-of-routes-that-wait.md](places-of-routes-that-wait.md) | one line for the places of sleepers; who gives way to it, and why receivers go first |
| [one-order-of-places.md](one-order-of-places.md) | one order of places |
| [kubernetes.md](kubernetes.md) | probes, and the chart for Kubernetes |
| [real-day.md](real-day.md) | a real day, and who judges journeys |
| [the-tail.md](the-tail.md) | what the slowest writes wait for, when no worker dies |
| [the-wire.md](the-wire.md) | the way between the processes |
| [turns-cost-half.md](turns-cost-half.md) | half of the peak's cores go on turns |
| [turns-on-a-grid.md](turns-on-a-grid.md) | long turns keep to a common grid |
| [the-ordinary-write.md](the-ordinary-write.md) | each wait of a write at the peak, and what would shorten it |
| [what-ages.md](what-ages.md) | why a long run of the peak is slower than a short one: new memory, and the first two minutes; six changes that lost |
| [staggered-turns.md](staggered-turns.md) | mail that never naps; second looks; gateways whose turns fall between the workers'; why they are left out |
| [two-prices.md](two-prices.md) | two things that 0.3.0 did, and what they cost |
| [witness-core.md](witness-core.md) | the witnesses' core: what is built, and what is left |
| [overlapping-censuses.md](overlapping-censuses.md) | a census waits for its slowest machine, so four may be under way; pacing by the median machine |
| [other-ways-in.md](other-ways-in.md) | PostgreSQL against 0.2.0: two waits that were removed, and shared transactions, which lost |
| [steady-census.md](steady-census.md) | rounds on a grid, whose answers settle earlier ones; fewer saves; a chief is left after 150 ms, and taken back |
| [early-acknowledgments.md](early-acknowledgments.md) | a model of acknowledgments that travel while their census does: sound under seven rules, and not built |
| [pacing-censuses.md](pacing-censuses.md) | in an overload shards keep one chief, whose pause spaces every kind of question; a slow network is no overload |
| [readers-are-told.md](readers-are-told.md) | pages and streams of the log say how far they have read, and in which lineage; why the last entry is still checked |
| [late-and-empty-answers.md](late-and-empty-answers.md) | why no late request or empty answer of a bucket spoils a series |
| [narrow-links-to-a-bucket.md](narrow-links-to-a-bucket.md) | timing by progress; the allowance of slots, and lanes |
| [naming-a-fatal-call.md](naming-a-fatal-call.md) | a leader names a suspect call, and runs it alone; why not the launcher |
| [own-tokens.md](own-tokens.md) | a port proves itself before it is sent a token; a library client is a guest; why a worker stays trusted |
| [tidying-expired-holds.md](tidying-expired-holds.md) | who stores a long sweep; rows that end behind a live one; a search of a long directory |
| [holes.md](holes.md) | a low disk punches holes in its garbage, since shards that share it cannot all drain; why the mark does not follow the rate |
| [fewer-crews.md](fewer-crews.md) | six crews at most for the launchers' sake, and what that gains on 66 machines |
| [a-zone-that-returns.md](a-zone-that-returns.md) | rejoins take turns, and a candidate says that it stands; why not fewer store calls |
| [one-budget.md](one-budget.md) | a late answer brings no connection, repeat or further round; polite clients, and the slack |
| [spreading-large-workers.md](spreading-large-workers.md) | keepers tell each other where their large workers are, and begin from seats |
| [a-restart-in-series.md](a-restart-in-series.md) | where a power cut of 66 machines spends its time; a new keeper does not stand back; why the slowest worker still decides |
| [quicker-letters.md](quicker-letters.md) | quicker mail, commits and rides, and two crews: what each gains at the peak and on a real day, and why none is taken |

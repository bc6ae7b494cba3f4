# Journal

One file for each key decision: the problem and how we knew, the options with their numbers and commits,
why one won, and what we got wrong. Start with the first. [The bugs](#bugs) since `52f117e` have a file each.
Its authors are models, and so is every tester and reviewer that it names.

| file | decision |
|---|---|
| [main-job.md](decisions/main-job.md) | the job, the target, the baseline, and the shape of the whole |
| [fencing.md](decisions/fencing.md) | fencing, and why not leases; five nodes against one fenced writer |
| [rejoin.md](decisions/rejoin.md) | rejoining after a lost disk; the first sketch, which failed; the model |
| [write-path.md](decisions/write-path.md) | cumulative values against one batch at a time; repeats; how reads are proved |
| [wake-ups.md](decisions/wake-ups.md) | naps and one core a process; how many nodes share a worker |
| [frames.md](decisions/frames.md) | the worker as the unit of replication: frames in each node's own record against chunks in a slot's; going round etcd's Raft; proofs and clocks in frames |
| [the-peak.md](decisions/the-peak.md) | the peak with frames: a booking's time by stage; collectors and bursts make the tail; how many crews; prefetching, huge pages, pinning and other settings that lost |
| [cold-nodes.md](decisions/cold-nodes.md) | a booking's cost in the worker: a node in three blocks of memory, preloading, heartbeats round the library; what a crew costs |
| [turns.md](decisions/turns.md) | fewer loops and shorter turns at the peak: three crews; answering from the courier's loop; the generator's collections; prefetching again, and what was not built |
| [front-again.md](decisions/front-again.md) | mailbox servers that write in rounds; a punctual generator; a mailbox server for each crew |
| [long-run.md](decisions/long-run.md) | ten minutes at the peak: stolen cores, old bookings, riders that fill a link; memory under 6 GB; the bytes that a booking writes |
| [slow-writes.md](decisions/slow-writes.md) | which writes are slow at the peak, by cause; asking several shards at once; warming with spare bandwidth; what did not make shards cheaper |
| [peak.md](decisions/peak.md) | a heavy day on one machine: shared store calls, riders, leaders by load, and a Raft of our own that lost |
| [answers.md](decisions/answers.md) | running a command before logging it, so that no answer ever changes; versions; panics |
| [snapshot.md](decisions/snapshot.md) | snapshots that nobody loads; copying the leader's tables against every node making its own |
| [cold-leader.md](decisions/cold-leader.md) | rationing a worker's bandwidth, and refusing calls that there is none for |
| [growth.md](decisions/growth.md) | everything that grows with history, and its bound |
| [failover.md](decisions/failover.md) | elections on evidence, and handover |
| [slow-store.md](decisions/slow-store.md) | timers that follow the store's latency |
| [lasting-faults.md](decisions/lasting-faults.md) | progress while faults stay: dead links, relays, and the gaps after a partition |
| [one-model.md](decisions/one-model.md) | one model of health, in place of a rule for each seed |
| [slow-workers.md](decisions/slow-workers.md) | telling a slow leader from a slow world, and moving away from it |
| [keeper.md](decisions/keeper.md) | staffing, staggering and rationing |
| [steward.md](decisions/steward.md) | the keeper's jobs as coroutines on its loop |
| [healing.md](decisions/healing.md) | when records move, where to, and how fast |
| [catalog.md](decisions/catalog.md) | the list of routes: IDs, revisions, deletion, and placement by zone |
| [sleep.md](decisions/sleep.md) | idle routes with no workers: shifts, the proof of an empty page, timers, and the rounds |
| [crews.md](decisions/crews.md) | crews in the catalog; workers that take routes on; the default; kills of large workers |
| [attack-frames.md](decisions/attack-frames.md) | an independent attack on frames and crews: no wrong answer, and two ways in which a repacking stopped routes |
| [attack-on-the-fast-path.md](decisions/attack-on-the-fast-path.md) | an independent attack on cues, reused memory, the packed index and quick restarts: no wrong answer, two gaps in the tests, and a collapse on thin links |
| [attack-on-recovery.md](decisions/attack-on-recovery.md) | an independent attack on recalled logs, the link's budget and the cheaper worker: letters taken at an old time, and a flood that was not forgotten |
| [moves.md](decisions/moves.md) | moving a record to another shard: its peers are fenced, and the new record inherits only if it must |
| [losses.md](decisions/losses.md) | why empty disks never make a new route; accepting a loss; copies of the catalog; damaged shards |
| [slips.md](decisions/slips.md) | the second round of mistakes: twin shards, copies with one ID, disks that turn up, and numbers that are used twice |
| [expiry-ranges-timers.md](decisions/expiry-ranges-timers.md) | IDs with their deadline in their text; deleted ranges as marks on tables; timers as commands |
| [state-speed.md](decisions/state-speed.md) | the state costs cache misses: flat memtables, and filters at hand; its memory |
| [ledger.md](decisions/ledger.md) | how seats and answers are laid out |
| [gateway.md](decisions/gateway.md) | HTTP/2 as the fast path; why our HTTP/1.1 parser stays |
| [own-machines.md](decisions/own-machines.md) | users' machines: bytes over HTTP, a package for Lambda, and rehearsals that catch chance |
| [appends.md](decisions/appends.md) | where an append's bytes go, why one stream stopped at 18,000 a second, and erasing streams |
| [streams.md](decisions/streams.md) | streams: one scope for a group, offsets that outlive restores, staged appends, and forks across groups |
| [overload.md](decisions/overload.md) | shedding by queue delay, with a quota for each route |
| [shared-reads.md](decisions/shared-reads.md) | identical reads go as one, and what they wait for |
| [following.md](decisions/following.md) | the leader holds a long poll; why even a page with entries is confirmed |
| [watching.md](decisions/watching.md) | the leader pushes the log to one stream a gateway; watching a sailing; why the ETag is a hash |
| [recovery-under-load.md](decisions/recovery-under-load.md) | a backlog waits in the gateway, behind a window for each worker |
| [flood.md](decisions/flood.md) | a gateway reads no faster than its courier, and holds its refusals back |
| [restarts.md](decisions/restarts.md) | the timeline of a restart and of a storm, and one bad machine of fifteen |
| [storms.md](decisions/storms.md) | a crew that loses three of five at the peak, and three designs that lost |
| [echoes.md](decisions/echoes.md) | late recoveries by cause: repeats wait for the mail, and rivals in an election need no timer |
| [fairness.md](decisions/fairness.md) | exports and one caller's batch wait behind customers |
| [on-sale.md](decisions/on-sale.md) | an on-sale: views that send by themselves, busy logs that are not followed, and fewer gateways |
| [front.md](decisions/front.md) | where the gateways, the mail and the generator spend their time; the roofline of a read |
| [strangers.md](decisions/strangers.md) | the limits of every port; HTTP/2 floods |
| [table-bytes.md](decisions/table-bytes.md) | one copy of a booking: receipts that point into the history, and answers that quote it |
| [slow-gateway.md](decisions/slow-gateway.md) | how the Go client gets round a slow or vanished gateway |
| [health.md](decisions/health.md) | knowing that a route is dead, and why |
| [mailboxes.md](decisions/mailboxes.md) | independent servers, three to a lane; leaving a slow one |
| [store.md](decisions/store.md) | the shard server, Pebble and PostgreSQL |
| [engine.md](decisions/engine.md) | why the shards have a storage engine of their own, in place of Pebble |
| [standbys.md](decisions/standbys.md) | when a PostgreSQL failover is safe, and how the shards know |
| [outside-stores.md](decisions/outside-stores.md) | why a late call is not cancelled; how many connections a shard has |
| [dynamodb.md](decisions/dynamodb.md) | why a transaction is not a fence; throttling |
| [formats.md](decisions/formats.md) | pinning every format; a filter of our own |
| [deployment.md](decisions/deployment.md) | one cluster file, one secret |
| [behind.md](decisions/behind.md) | finding out a disk that is behind, by a counter; `mayfly init`; what that replaced |
| [incremental-backups.md](decisions/incremental-backups.md) | backups that copy only what has changed: why a checksum cannot tell, and pruning that erases |
| [tokens.md](decisions/tokens.md) | tokens with rights: a line that fails closed, and what a monitor must not see |
| [slow-calls.md](decisions/slow-calls.md) | a call's stages, from times that were at hand |
| [identity.md](decisions/identity.md) | telling a cluster from its own copy; backups |
| [scale.md](decisions/scale.md) | what broke at each size; packet loss; mail that feeds on slowness |
| [what-else-grows.md](decisions/what-else-grows.md) | a benchmark of many machines; views that wait once; idle machines; pings that stay |
| [round-trips.md](decisions/round-trips.md) | a write's eight round trips: one that cues save, one that cannot be overlapped, and mail within a zone |
| [quiet-crews.md](decisions/quiet-crews.md) | what many quiet machines cost; a system call that woke a thread; ways to send less, and what they add to the wait |
| [fewer-wake-ups.md](decisions/fewer-wake-ups.md) | why 160 machines cost more than 40; spaced looks and turns, lulls in pings, three followers for a read, and what each gains |
| [tls-when-starved.md](decisions/tls-when-starved.md) | why a cluster that was short of cores did not start with TLS |
| [circle.md](decisions/circle.md) | asking three machines in place of a thousand: datagrams against connections, critical calls, relayed counts, launchers that doze; what that gives up |
| [circle-tested.md](decisions/circle-tested.md) | five bugs in its corners; dead machines that clog a socket; firewalls and partitions on a bridge |
| [simulator.md](decisions/simulator.md) | what the simulator can and cannot show |
| [search.md](decisions/search.md) | making the seeds find subtle bugs; seeds to detection for every guard |
| [soak.md](decisions/soak.md) | what millions of seeds found with faults that stay |
| [load-generator.md](decisions/load-generator.md) | open-loop load and the checker; how they flattered, and a heavier day |
| [wrong-stores.md](decisions/wrong-stores.md) | accidents around restores on PostgreSQL and DynamoDB: a check changes no database, and a stored lineage is kept |
| [machines-in-the-catalog.md](decisions/machines-in-the-catalog.md) | the list of machines: joins, edits of a file, dead machines, and seeds that are replaced and come back |
| [settings-without-ranks.md](decisions/settings-without-ranks.md) | whose value of a setting counts, and why no machine shortens the retention alone |
| [new-cluster.md](decisions/new-cluster.md) | only `init` founds a cluster, and every restore makes a new one |
| [catalog-only-advances.md](decisions/catalog-only-advances.md) | why nobody's memory of the catalog is ever written back |
| [one-protocol.md](decisions/one-protocol.md) | one protocol number, in place of allowances for older programs |
| [ledger-version-1.md](decisions/ledger-version-1.md) | raising every route past version 1 of the ledger |
| [clock-leaps.md](decisions/clock-leaps.md) | a leap of the clock that nothing confirms expires no hold |
| [freed-bytes.md](decisions/freed-bytes.md) | deleted values leave a shard's files |
| [erasure.md](decisions/erasure.md) | when a retired sailing's details are gone |
| [endpoints.md](decisions/endpoints.md) | a gateway for any application |
| [outside-services.md](decisions/outside-services.md) | asking again when NATS, a name server or DynamoDB refuses or stalls |
| [postgresql-as-people-run-it.md](decisions/postgresql-as-people-run-it.md) | poolers, connection limits and Patroni |
| [up-as-a-service.md](decisions/up-as-a-service.md) | signals, containers and health checks |
| [as-people-type-it.md](decisions/as-people-type-it.md) | tokens, secrets and settings as people save and type them |
| [successions.md](decisions/successions.md) | an accepted loss makes a new group |
| [successions-model.md](decisions/successions-model.md) | a model of that, searched whole |
| [registry.md](decisions/registry.md) | no record rejoins until the catalog says that its group is live |
| [predecessors.md](decisions/predecessors.md) | keeping what an accepted loss ends, and going back to it |
| [trust-disks.md](decisions/trust-disks.md) | going on without a machine that died in a power cut |
| [attack-on-joins.md](decisions/attack-on-joins.md) | what an attack on joining and leaving found: old lists that hid a witness, and five ways to stop |
| [attack-on-moves.md](decisions/attack-on-moves.md) | what an attack on moves, healing and trusted disks found |
| [shipping.md](decisions/shipping.md) | archives, an image, macOS, and the bill on AWS |
| [live-page.md](decisions/live-page.md) | the live page names dead machines, and books nothing on a real cluster |
| [watchdog.md](decisions/watchdog.md) | restarting an `up` that hangs |
| [safe-to-stop.md](decisions/safe-to-stop.md) | saying whether a machine or a disk can be spared |
| [telling-an-outage.md](decisions/telling-an-outage.md) | paging without traffic; a status that names the cause |
| [many-routes.md](decisions/many-routes.md) | 100,000 routes: the list in pages, what else grew with them, and waking a crowd |
| [how-many-routes.md](decisions/how-many-routes.md) | refusing more routes than the machines can run |
| [guards.md](decisions/guards.md) | guards that let code move |
| [quick-tests.md](decisions/quick-tests.md) | `make quick`, and CI in parts |
| [flaky-tests.md](decisions/flaky-tests.md) | Tests that fail now and then, and their causes |
| [accidents-around-restores.md](decisions/accidents-around-restores.md) | what new accidents found in restores and accepted losses |
| [manual.md](decisions/manual.md) | a page for each task; what following them found |
| [a-new-users-trial.md](decisions/a-new-users-trial.md) | what a new user found in the manual, streams and own machines, and what held under faults |
| [changed-tests.md](decisions/changed-tests.md) | an independent check of every test that changed since `cb00b65`, and where each lost scenario lives |
| [since-cb00b65.md](decisions/since-cb00b65.md) | what became of each known issue of `cb00b65`; its data and programs on the new code |
| [admitted-limits.md](decisions/admitted-limits.md) | trials of the limits that the documents had admitted |
| [bugs.md](decisions/bugs.md) | every bug that a test found up to `52f117e`, and the test that now guards it |

## Old runs

[The manual](../docs/reference/performance.md) has the present figures.

| file | contents |
|---|---|
| [runs-before-the-release.md](measurements/runs-before-the-release.md) | the last runs in order, their probes, and three crews against four |
| [older-figures.md](measurements/older-figures.md) | the manual's figures from before frames |
| [runs-on-one-machine.md](measurements/runs-on-one-machine.md) | the peak on 32 cores; PostgreSQL, etcd and Dragonboat under the same load |
| [real-machines.md](measurements/real-machines.md) | frames on separate machines: power cuts, the peak in three zones, and growth |
| [a-zone-at-the-peak.md](measurements/a-zone-at-the-peak.md) | why a zone's loss kept routes down, and the same cuts on real machines afterwards |
| [real-machines-again.md](measurements/real-machines-again.md) | the same three questions, after the write path, the disk store and restarts were made faster |
| [ten-thousand-workers.md](measurements/ten-thousand-workers.md) | one node a worker on 156 machines, destroyed shards at the peak, and where the memory goes |
| [runs-on-many-machines.md](measurements/runs-on-many-machines.md) | 8 to 156 machines, with slow ones and a lost zone; their [results](measurements/results) |
| [runs-of-recycling.md](measurements/runs-of-recycling.md) | what it costs to replace workers, with routes of 200 MB |
| [runs-on-postgres.md](measurements/runs-on-postgres.md) | load and faults with PostgreSQL as the store |
| [independent-check.md](measurements/independent-check.md) | an independent check of frames, crews, circles, successions, watchers, upgrades, moves, joins and floods, on real processes |
| [starved-check.md](measurements/starved-check.md) | why that check found answers late, and its attacks on new routes, `safe-to`, full launchers, held refusals and flipped bits |
| [attack-sleep.md](measurements/attack-sleep.md) | an independent attack on sleep: no wrong answer, a timer that never fired, and six other bugs |
| [abstaining-keeper.md](measurements/abstaining-keeper.md) | a keeper that abstained kept sleepers down for ten seconds |
| [earlier-checks.md](measurements/earlier-checks.md), [soak.txt](soak.txt) | the tallies of soaks and independent checks |
| [promise-list.md](measurements/promise-list.md) | every promise of `52f117e`, with what an independent check found |
| [no-fast-path.md](measurements/no-fast-path.md) | deleting the hand-written path round Raft, and what that costs |
| [checksums-on-every-link.md](measurements/checksums-on-every-link.md) | where each checksum goes |
| [steps.md](measurements/steps.md) | answering a write only once it is witnessed; the pace of that, and its cost |
| [census.md](measurements/census.md) | one numbered round that reaches every machine, and its cost on 160 and 1,000 |
| [what-the-fixes-cost.md](measurements/what-the-fixes-cost.md) | earlier runs against `6a125c19`, at the peak and on 160 and 1,000 machines |
| [saved-witnesses.md](measurements/saved-witnesses.md) | waiting for silent witnesses: tried, and not kept |
| [landmark.md](measurements/landmark.md) | what a machine remembers outside its data folder, and why nothing waits for it |
| [copies-of-five-moments.md](measurements/copies-of-five-moments.md) | why machines that are copied one by one are found behind |

## Bugs

One file for each: how it showed, who found it, its cause, the fix, what that cost, and its test. Those that the fixes for others brought are among them.
"The first search" is the hunt for bugs in `52f117e` that came before any of these fixes. [costs.md](decisions/costs.md) has what the fixes cost together.

### Open, worst first

[The manual](../docs/limitations.md) has their symptoms, remedies and tests. Some are fixed in part.

- [N1](bugs/n1-all-who-knew-went-back.md) Disks go back, and so has everyone who knew better; J1 and N6 are cases of it
- [N3](bugs/n3-the-last-second.md) Most disks lose their last second, and the workers go too
- [TB2](bugs/tb2-a-standby-without-fsync.md) A standby with `fsync = off` confirmed commits that a power cut lost
- [K108](bugs/k108-trusted-disks-that-go-back.md) On trusted disks, a write is lost after only one or two disks have gone back unseen
- [XA6](bugs/xa6-rows-that-vanish-from-postgresql.md) Rows vanished from one PostgreSQL database, and a seat was sold twice
- [N4](bugs/n4-memory-goes-back.md) A machine's memory goes back, and those who know are out of reach
- [K180](bugs/k180-a-resumed-function.md) A resumed function overwrites its later writes in DynamoDB
- [K181](bugs/k181-a-restarted-shard-forgets-its-sessions.md) A shard that restarts on PostgreSQL lets a resumed worker write
- [K182](bugs/k182-a-flip-in-a-statement.md) Bits that flip in a statement's text go unseen
- [N6](bugs/n6-an-old-placement-of-the-catalog.md) A whole old placement of the catalog founded a second one
- [U40](bugs/u40-only-frozen-machines-are-heard.md) A route that is heard only on frozen machines stamps a hold too early
- [UA3](bugs/ua3-a-leap-shortens-an-old-lease.md) A leap shortens a lease from before the upgrade
- [TZ1](bugs/tz1-a-sleeper-in-doubt-loses-its-machine.md) With every clock right, a hold outlasted its end after a reboot
- [TC5](bugs/tc5-a-move-between-two-dumps.md) A record that moves between two databases' dumps is in neither
- [K115](bugs/k115-a-restore-under-a-clock-that-is-behind.md) A restore under a clock that was behind gave indexes out again
- [K117](bugs/k117-a-copy-of-another-history.md) A disk that returns loses its copy of an earlier list of routes
- [K114](bugs/k114-a-source-from-before-its-fork.md) A restore took a source back to before its fork
- [SM7](bugs/sm7-an-old-offset-got-other-bytes.md) An offset from before a deletion got other bytes from a fork at that path
- [TG5](bugs/tg5-a-fork-at-an-old-path-refuses-old-offsets.md) A fork at a path from before the upgrade refuses its source's old offsets
- [UA2](bugs/ua2-a-source-refuses-its-forks-offsets.md) A fork's inherited offsets are refused by its source and siblings
- [K149](bugs/k149-an-outage-between-two-checks.md) An outage between two checks uses up part of a TTL
- [K105](bugs/k105-init-without-the-volumes.md) `mayfly init` founded an empty ledger while the volumes were unmounted
- [K106](bugs/k106-old-seeds-sold-during-a-restore.md) Old seeds went on selling during a restore
- [K107](bugs/k107-a-copy-at-the-same-path.md) A copy at the same path on another machine took the original's database
- [TM2](bugs/tm2-a-rehearsed-move-is-refused.md) After a rehearsal, a single machine's real move is refused
- [UB1](bugs/ub1-a-second-upgrade-is-refused.md) After the way back, a second upgrade serves nothing
- [UB3](bugs/ub3-a-restore-wants-a-healed-machine.md) On an outside store, a restore wants a machine that was dead and healed
- [TZ4](bugs/tz4-whole-crews-keep-the-catalog-out.md) At full launchers, routes that wait for the catalog keep it from its last worker
- [TS5](bugs/ts5-a-trials-landmark-during-the-stop.md) A wiped trial machine joins an original that has not run since it was copied, and every disk is condemned
- [K121](bugs/k121-a-call-that-ends-its-worker.md) One call that hung or ended its worker kept its whole group down (partly open)
- [L3](bugs/l3-restart-beside-a-dead-shard.md) One dead or full shard, and a restart of others, stops routes until an operator acts
- [K120](bugs/k120-no-rejoin-without-the-catalog.md) No record caught up while the catalog was down
- [A38](bugs/a38-three-ups-that-hang.md) On several machines, routes stop within five seconds if the `up` of every witness hangs
- [TT6](bugs/tt6-the-last-up-has-no-deputy.md) The shard of the last `up` that runs has no deputy
- [U7](bugs/u7-tie-of-clocks.md) A tie of clocks stops a route's writes
- [K123](bugs/k123-five-machines-do-not-heal.md) Five machines with two shards each do not heal
- [L10](bugs/l10-no-keeper.md) A route waits for a keeper if too many of its workers have ended
- [M7](bugs/m7-deaf-on-a-lane.md) A gateway that alone has lost a lane's three servers cannot call its routes
- [G10](bugs/g10-a-backlog-that-feeds-itself.md) The backlog of a long outage kept a busy cluster refusing calls
- [K124](bugs/k124-a-disk-replaced-before-the-upgrade.md) A shard stays down on a disk that another replaced under `cb00b65`
- [XA1](bugs/xa1-two-lost-disks-condemn-a-third.md) Two lost disks make an intact third count as a copy
- [K122](bugs/k122-three-full-shards.md) A route with three full shards answered no read (partly open)
- [TZ3](bugs/tz3-one-of-three-full-shards-dies.md) Reads stopped when one of three full shards died
- [S20](bugs/s20-no-step-no-read.md) A shard that could save no step answered no read
- [XE1](bugs/xe1-one-command-is-slow-to-replay.md) The replay of one command of 20 ms kept its group down for 17 s (partly open)
- [TZ2](bugs/tz2-an-empty-disk-at-full-launchers.md) At full launchers, a restart of the shards is late if one disk comes back empty
- [M8](bugs/m8-the-time-to-copy-a-record.md) Writes wait while a record that the majority needs is copied
- [O7](bugs/o7-restart-of-a-busy-machine.md) A machine with very many workers for its cores takes over five seconds to restart
- [A441](bugs/a441-a-restart-reads-the-whole-list.md) With very many routes, a restart waits for the whole list
- [O10](bugs/o10-long-stop-of-the-mail.md) A busy cluster can take over five seconds to come back from a stop of all its mailbox servers
- [K6](bugs/k6-a-table-stays-behind.md) A DynamoDB table with little room to spare stayed overloaded after it was slow
- [L72](bugs/l72-moves-wait-in-turn.md) A crew is moved too slowly from a machine that has lost shards and mail
- [L5](bugs/l5-calls-in-a-row.md) Recovery made store calls one after another
- [A131](bugs/a131-a-rejoin-beside-an-unheard-worker.md) On a slow network, a rejoin beside a worker without mail takes over five seconds
- [S19](bugs/s19-three-round-trips.md) A PostgreSQL that took 0.6 s for a round trip stopped its shard
- [TA6](bugs/ta6-keepers-clock-delays-timers.md) A keeper's wrong clock put off sleepers' timers, long after it was right again (partly open)
- [K136](bugs/k136-a-new-keepers-timers.md) Sleepers' timers are late after a keeper has changed
- [K155](bugs/k155-the-sandbox-holds-a-deleted-file.md) The workers' sandbox holds a deleted file that had grown
- [K139](bugs/k139-old-calls-crowd-out-recent-ones.md) Calls on old bookings have those on new sailings refused
- [A250](bugs/a250-a-silent-machine.md) On up to twelve machines, one that is silent slows every write
- [K142](bugs/k142-a-worker-could-read-the-secret.md) A worker could read the cluster's secret and the token files (partly open)
- [K143](bugs/k143-erased-details-on-absent-disks.md) Erased details stayed on disks that were away
- [K127](bugs/k127-a-slow-restart-at-the-peak.md) A restart of everything at the peak once took 10.5 s
- [K129](bugs/k129-a-zones-cut-at-the-peak.md) A zone's cut stopped a route for 12.4 s (not traced)
- [K130](bugs/k130-late-seeds.md) About one random simulation in 20,000 was late (fixed in part)
- [K131](bugs/k131-starved-cores.md) On starved cores, recoveries and answers are late (not fixed)
- [K133](bugs/k133-writes-undecided-after-an-outage.md) After an outage of 20 s, some writes were undecided 20 s later (not traced)
- [K135](bugs/k135-a-first-answer-past-silent-links.md) A gateway whose links to the mail drop packets is slow to get its first answer (not fixed)
- [K132](bugs/k132-floods-that-are-not-paced.md) Floods of long polls and of calls to streams are not paced (partly open)
- [K137](bugs/k137-silent-watches.md) On real machines, open watches were sometimes silent (partly open)
- [K138](bugs/k138-a-watchers-refusal-was-late.md) A watcher's refusal took 13 s (partly open)

### Fixed: lost data and wrong answers

- [A390](bugs/a390-safe-to-and-later-moves.md) `safe-to` does not foresee later moves
- [N2](bugs/n2-folder-is-missing.md) A lone machine whose data folder is missing founds an empty ledger
- [Z59](bugs/z59-new-folders-backed-the-original.md) New folders let a seed that was left out draw a trial into the original
- [Z71](bugs/z71-most-seeds-were-left-running.md) Restored machines join an original whose seeds run at the addresses in their file
- [Z49](bugs/z49-real-disks-one-at-a-time.md) After a loss was accepted by mistake, real disks that return one at a time leave their ledger orphaned
- [Z73](bugs/z73-a-keeper-missed-the-outage.md) A keeper that is paused between its check and its save still saves its memory over the real routes
- [Z24](bugs/z24-damage-that-nothing-has-read.md) Damage that nothing has read passes the runbook's gate
- [Z45](bugs/z45-a-late-bid-on-the-same-boot.md) A deletion that the catalog has lost can still erase its route, if the route's own shards never restarted
- [N5](bugs/n5-only-clock.md) A machine's only clock expires its holds
- [U8](bugs/u8-names-at-version-1.md) At version 1 of the ledger, a lost booking's name could lead to another customer's booking
- [Z39](bugs/z39-two-tables-and-one-bucket.md) The original's sweeps deleted objects that a restored DynamoDB table needed
- [Z9](bugs/z9-a-trial-took-the-clients.md) On an outside store, a restored cluster or a trial took the original's library clients
- [Z38](bugs/z38-a-trials-second-start.md) A trial that had run marked the original's records as lost
- [Z12](bugs/z12-a-restore-was-forgotten.md) Indexes came again if the data folder was lost after a restore
- [Z35](bugs/z35-a-machine-that-was-left-out.md) On an outside store, the original's gateway machine joined a trial
- [Z56](bugs/z56-a-trial-joined-a-left-out-seed.md) At its first restart, a trial joined a seed that had been left out
- [Z5](bugs/z5-a-race-for-a-name.md) `CreateFor` succeeded for a group that runs another state machine
- [Z17](bugs/z17-a-late-eraser.md) A keeper that was away during an acceptance erased the serving route when it came back
- [Z48](bugs/z48-only-a-keeper-remembers.md) An acceptance orphaned the real ledger, if only a keeper remembered the routes of the wrong disks
- [Z46](bugs/z46-one-wrong-disk.md) An acceptance orphaned the real ledger, if one of the wrong disks was still in place
- [Z33](bugs/z33-a-remembered-namesake.md) An acceptance orphaned the real ledger, if `up` remembered routes that it had made on the wrong disks
- [Z30](bugs/z30-a-list-that-was-not-reaffirmed.md) After a restore, or an acceptance that was cut short, one stray disk could still delete or replace routes
- [Z1](bugs/z1-a-remembered-deletion.md) After an accepted loss, a keeper's memory of a deletion destroyed a route that was serving again
- [Z2](bugs/z2-unreadable-tables-counted-as-refilled.md) A disk whose tables were unreadable counted as refilled, so damage in turn destroyed a route
- [Z20](bugs/z20-one-loss-and-no-scrub.md) A running shard that had seen damage still vouched for the rest of its disk
- [Z72](bugs/z72-damage-that-took-the-checkpoint.md) Damage that took the checkpoint too raised no doubt
- [Z22](bugs/z22-a-scrub-that-never-ends.md) A partition that could never be read put off the daily scrub for good
- [U1](bugs/u1-one-wrong-clock.md) One machine's wrong clock expired every hold of a route, and its seats were sold again
- [P6](bugs/p6-two-wrong-clocks.md) Two wrong clocks of five, and a machine down, expired holds early
- [P8](bugs/p8-two-vouch-for-each-other.md) Two wrong machines vouched for each other
- [U9](bugs/u9-leap-without-a-verdict.md) A clock that leapt while it could not be checked expired holds
- [U10](bugs/u10-older-seeds-vouched.md) Seeds with the older program vouched for any clock
- [U3](bugs/u3-time-stands-still.md) Once logged time was ahead, no hold expired until the clocks had caught up
- [A1](bugs/a1-replaced-seed.md) A replaced seed and its successor both ran one shard
- [A2](bugs/a2-lease.md) A shard served though its witnesses knew better, or noted nothing
- [A3](bugs/a3-witnesses-not-asked.md) A machine that knew better was not asked, not waited for, or outvoted
- [A4](bugs/a4-worker-forgot-its-record.md) A worker knew what its record held, and forgot it when the shard restarted
- [A5](bugs/a5-misread-once.md) A value that was misread once cost the whole route
- [A6](bugs/a6-file-with-no-name.md) A shard confirmed writes into a file that had no name
- [A7](bugs/a7-init-on-empty-seeds.md) `init` founded a second ledger while the seeds that knew were down
- [A8](bugs/a8-failover-accept-loss.md) `failover=accept-loss` also ignored a restore that the witnesses had seen
- [A9](bugs/a9-unreadable-and-behind.md) A record whose newest value was unreadable was not marked as behind
- [A11](bugs/a11-a-witness-yet-to-join.md) Old disks were let in before the machine that knew better had joined
- [A12](bugs/a12-a-cut-one-way.md) Seeds that could call the others, and not be called, learned nothing
- [A13](bugs/a13-a-gateway-knew.md) A machine with only a gateway outlived every witness, and was not one
- [A14](bugs/a14-a-frozen-up.md) Shards sold seats while their `up` was frozen, and no witness heard of it
- [A15](bugs/a15-a-deleted-stamp.md) A stamp that was deleted under a running shard cost it its records
- [A18](bugs/a18-a-late-witness.md) A witness that came late and knew better was outvoted
- [A20](bugs/a20-abandoned-and-trusted.md) A record that its shard had given up passed for a trusted one
- [A21](bugs/a21-mark-forgotten-in-a-crash-loop.md) A second restart of the shard made a worker forget that its record was behind
- [A22](bugs/a22-shard-added-to-a-minority.md) A shard could be added to a server that was to hold only a minority
- [A23](bugs/a23-too-few-workers-to-stop-a-route.md) Two workers knew that their disks had gone back, and the route went on without their writes
- [A30](bugs/a30-a-slow-database-goes-back.md) A count covered up that its database had gone back
- [A31](bugs/a31-a-bystander-knew.md) The seeds went back beside a machine that stayed up, and nobody asked it
- [A40](bugs/a40-a-mended-log-was-too-long.md) A log that was mended from memory could be too long for any write
- [A50](bugs/a50-a-new-entry-behind-the-follower.md) A follower left out the entries that a rewound log put before its first index
- [A60](bugs/a60-a-forgotten-leader-answered-a-read.md) A leader that slept through an accepted loss answered a stale read
- [A25](bugs/a25-only-a-paused-leader-knows-the-term.md) A paused leader from a wrong clock's term undid writes that followed an accepted loss
- [A32](bugs/a32-beyond-the-seeds.md) A machine that was no witness heard only of the seeds' shards
- [A35](bugs/a35-a-machine-that-missed-a-restore.md) A machine that had missed a revert or a restore never heard of the shard again
- [A36](bugs/a36-counting-past-those-who-know.md) A machine that had gone back with its memory counted past those who knew
- [A46](bugs/a46-an-acceptance-without-its-term.md) A route could go on from an accepted loss without the leap of its indexes
- [A47](bugs/a47-a-memo-was-taken-in-part.md) A rejoin took part of a memo, and went on without the rest
- [A54](bugs/a54-a-clock-within-the-snapshot.md) With A39's fix, shards that went back together answered by each other's clocks
- [A80](bugs/a80-a-clock-with-no-date.md) A clock that read before 1972, or after 2213, let indexes come again
- [A19](bugs/a19-hidden-pause.md) A machine whose memory and clocks went back kept its lease for a second
- [A81](bugs/a81-only-the-clocks-tell.md) With A19's fix, a machine that went back served in three cases that `552bef5` had caught
- [A83](bugs/a83-lost-just-after-an-acceptance.md) A route went on empty, and said nothing, if its best logs were lost just after an accepted loss
- [A110](bugs/a110-intact-records-that-lack-the-best-log.md) Intact records went on in silence if the best log was lost just after an accepted loss
- [A121](bugs/a121-the-reserve-was-marked-too-late.md) An acceptance that was cut short left a majority that lacked the best log
- [A90](bugs/a90-reminders-went-astray.md) An idle gateway's reminders could miss the leader for ever
- [V1](bugs/v1-the-mark-fenced-the-worker-that-knew.md) A shard that found its disk behind ended the workers that remembered the lost writes
- [V10](bugs/v10-an-acceptance-threw-memos-away.md) An accepted loss threw away writes that memos held
- [V11](bugs/v11-a-mark-beside-a-worker-that-could-write.md) A database's record was marked as lost, and a zombie could still write over the mark
- [V12](bugs/v12-a-rewrite-crowded-out-a-memo.md) A rewrite of a lost record's log could crowd out its memo
- [V20](bugs/v20-half-an-acceptance-shut-out-memos.md) An acceptance that was cut short could still throw away what memos held
- [S50](bugs/s50-a-long-log-left-no-memo.md) A log that no write holds left no memo, and its writes could be lost in silence
- [L60](bugs/l60-the-last-to-know-made-room.md) At full launchers, the keeper ended the last worker that knew of a booking
- [K11](bugs/k11-the-gate-missed-the-catalog.md) The runbook called a refill over while the catalog's records were still empty
- [K12](bugs/k12-the-gate-trusted-idle-keepers.md) The runbook called a refill over while no keeper knew anything
- [M10](bugs/m10-two-frozen-machines.md) A leader and a gateway that were frozen together stamped a hold too early
- [U12](bugs/u12-two-of-three-drift.md) Two clocks that drifted off together expired holds early, if only three machines were up
- [U20](bugs/u20-frozen-lone-machine.md) A lone machine that had been frozen stamped by the old time, and its new holds ended early
- [M1](bugs/m1-commits-that-did-not-wait-yet.md) Writes were confirmed before commits had begun to wait for the standby
- [M2](bugs/m2-two-standbys-of-one-name.md) A second standby took the first one's name, and the first was promoted
- [M21](bugs/m21-a-standby-that-came-and-went.md) A standby that came and went within one call was not counted
- [M3](bugs/m3-created-as-a-backup-began.md) A backup was called whole, and a route that was created as it began came back stopped
- [M4](bugs/m4-a-frozen-machine-stamped-late.md) A frozen machine stamped a hold half a minute before it was asked for
- [W3](bugs/w3-a-busy-routes-history.md) A busy route keeps less of its log than `--log-retention`
- [W1](bugs/w1-unseen-failovers.md) A PostgreSQL failover that lacked under a second lost holds in silence
- [T1](bugs/t1-full-disk-without-a-count.md) A full disk confirmed writes that no witness heard of
- [S4](bugs/s4-backup-called-whole.md) A backup was called whole, and its route did not come back
- [S6](bugs/s6-table-restored-in-place.md) A DynamoDB table that was restored under its own name sold seats twice
- [Z25](bugs/z25-nobody-counts-direct-writes.md) A DynamoDB table goes back to when its shards were down, and functions had written on
- [Z27](bugs/z27-a-copy-that-was-tried.md) A copy of a DynamoDB table served the original's data folders once it had been tried
- [Z26](bugs/z26-a-function-with-another-bucket.md) A function kept acknowledged values in a bucket that was not the cluster's
- [Z3](bugs/z3-a-table-swapped-unseen.md) A DynamoDB table that was restored while nobody called it sold seats twice
- [Z4](bugs/z4-functions-on-a-refused-table.md) Functions served from a DynamoDB table that every shard had refused
- [G1](bugs/g1-reused-names.md) After a restore, a lost booking's name led to another customer's booking
- [G4](bugs/g4-follower-skips.md) A follower skipped the start of a log that had begun again, and was not told
- [U11](bugs/u11-follower-without-an-entry.md) A follower that had yet to see an entry skipped a rewound log in silence
- [U2](bugs/u2-slow-copies.md) Accepting the catalog's loss emptied routes that only slow shards listed
- [U4](bugs/u4-old-disk-in-a-later-term.md) A wrong clock at one accepted loss let one old disk undo later writes
- [P1](bugs/p1-refilled-too-soon.md) The runbook called a disk refilled when nothing was refilling it
- [C2](bugs/c2-two-clusters-on-one-port.md) Two clusters shared one booking port, and a seat went to two customers
- [R4](bugs/r4-retry-told-it-failed.md) The retry of a saved write was told that it had failed
- [C5](bugs/c5-metrics-without-pending-routes.md) The metrics left out a route that waits for its records
- [C6](bugs/c6-checks-after-deletions.md) `/readyz` and `/healthz` failed for good once many of `--routes` were deleted
- [F4](bugs/f4-no-catalog.md) The admin port said that there is no `$catalog` while one keeper handed it to another

### Fixed: security

- [C3](bugs/c3-a-port-taken-by-another-user.md) Another user took a server's port, and was sent the control token
- [C8](bugs/c8-outside-links-in-the-clear.md) `--tls` left an outside NATS or PostgreSQL in the clear
- [C10](bugs/c10-false-sentences-on-security.md) Three sentences of security.md were false
- [C15](bugs/c15-an-empty-authority.md) An empty `--nats-ca` or `--tls-cert` turned TLS off
- [C16](bugs/c16-localhost-has-two-addresses.md) With `--admin localhost:8081`, another listener was sent the admin token
- [U30](bugs/u30-a-worker-could-write-the-board.md) A worker could write to its launcher's board

### Fixed: hangs

- [A341](bugs/a341-a-shift-with-no-workers.md) At full launchers, a sleeper waited in a shift that had no workers
- [A391](bugs/a391-created-as-its-shard-dies.md) A route that is created as its shard dies is never healed
- [Two steps](decisions/two-steps-the-checks-did-not-know.md) The simulator took a route that is placed again, and an ID that wrong clocks refuse, for breaches
- [Z14](bugs/z14-a-keeper-that-loses-large-packets.md) A keeper whose machine loses large packets fences healthy workers
- [A130](bugs/a130-only-the-keeper-hears-the-workers.md) A gateway that reaches no worker of a route cannot call it, if its keeper reaches none either
- [L31](bugs/l31-places-of-no-use.md) At full launchers, a route stayed down while others had workers to spare
- [Y3](bugs/y3-an-inspection-outlasts-its-minute.md) On a slow store, `accept-loss` for many routes ran out of time, and accepted nothing
- [Y1](bugs/y1-a-used-name-waits.md) A name that had been used before was not created while most of its earlier route's shards were down
- [Z58](bugs/z58-an-older-program-starts-a-restore.md) A restored cluster waits for an operator if an older program starts it
- [Z31](bugs/z31-a-route-from-another-history.md) A disk from a history that was given up brings back a route that has no records
- [S51](bugs/s51-an-older-worker-and-a-long-log.md) An older program's worker panics if it must store a log of over 4 MB
- [Z28](bugs/z28-a-refused-table-took-the-bucket.md) A DynamoDB table that was refused kept the right one from its bucket
- [Z70](bugs/z70-parted-on-disks.md) On disks, an older seed's start parted every machine without shards
- [Z55](bugs/z55-a-restore-split-in-two.md) One restored cluster split into two lineages, and never served again
- [Z21](bugs/z21-lost-garbage.md) With short-lived workers, the gate never opened after damage
- [Z23](bugs/z23-always-the-lowest-loss.md) One lost value hid the others from every search for a log that can be used
- [Z18](bugs/z18-a-relayed-reply-missed-the-spare.md) A keeper's relayed reply never reached a gateway that was on a spare
- [Z13](bugs/z13-retries-escape-the-bounds.md) Retries escaped the bounds on a replay, so a new leader took ten seconds
- [Z40](bugs/z40-shared-fetches.md) With Z13's fix, groups that shared a worker could still take ten seconds to fetch what their replays read
- [Z7](bugs/z7-a-small-max-payload.md) On a NATS server with a small `max_payload`, the log call timed out for ever
- [Z8](bugs/z8-a-closed-record.md) One disk that remembered a lost deletion stopped its route at the next restart
- [O1](bugs/o1-collapse.md) One passing disturbance took a half-busy cluster down, and it stayed down
- [O3](bugs/o3-too-many-workers.md) With too many workers for the cores nothing ever served, and memory grew
- [O4](bugs/o4-endless-relay.md) A relay that congestion had started never ended on a busy route
- [O5](bugs/o5-copies.md) After the mailbox servers had restarted, copies of letters multiplied
- [O6](bugs/o6-surveys-and-searches.md) Surveys, searches and polls still slowed a recovery
- [O8](bugs/o8-paused-workers-fill-the-launcher.md) Paused workers filled the launcher, and kept their successors out
- [O9](bugs/o9-late-election.md) A route waited seconds for an election after the mail was quick again
- [R1](bugs/r1-long-replay.md) A group whose log took over a second to replay never had a leader again
- [R2](bugs/r2-crowd-of-calls.md) A crowd of calls deposed leader after leader, and none was answered
- [L1](bugs/l1-keeper-with-dead-links.md) One keeper with dead links stopped its routes for good, beside two healthy keepers
- [C1](bugs/c1-keeper-without-launchers.md) A keeper that reached no launcher kept its routes, and they stayed down
- [C4](bugs/c4-route-never-serves.md) A route was created with 200 and never served, if one keeper could not reach the shards
- [P2](bugs/p2-crowding-after-a-cut.md) A keeper that had been cut off put all five workers of its routes on its own machine
- [P5](bugs/p5-crowding-stays.md) A crew that had started on one machine stayed there
- [L6](bugs/l6-deaf-worker.md) A worker that heard no peer held up a rejoin, with every shard up
- [L7](bugs/l7-deaf-keeper.md) A keeper that was heard, and heard nothing, kept its routes and did nothing for them
- [L8](bugs/l8-deaf-predecessor.md) A successor waited for a worker that had lost its shard and did not hear it
- [L9](bugs/l9-keeper-alone.md) A keeper that heard only itself evicted every worker, twice a second
- [L12](bugs/l12-keeper-of-two.md) The only keeper of two machines would not use its own
- [S5](bugs/s5-full-disk-and-a-restart.md) One full disk kept every route down after a restart
- [S3](bugs/s3-a-refill-stalls-on-its-disk.md) A refill onto an ordinary disk wrote the same tables over and over
- [S7](bugs/s7-a-refill-stalls-on-its-link.md) A refill stood still on a narrow link, and the worker's memory grew
- [S1](bugs/s1-dead-sessions.md) PostgreSQL kept dead shards' sessions for two hours, and then let nobody in
- [S10](bugs/s10-a-starved-store.md) A starved outside store worked only for callers who had gone
- [S12](bugs/s12-a-distant-server.md) With S2's fix, a PostgreSQL that was over 300 ms away could never be reached
- [C7](bugs/c7-workers-pile-up.md) Workers that were never heard piled up
- [C17](bugs/c17-a-slow-program.md) With C7's fix, a worker program that took over ten seconds to start never ran
- [C11](bugs/c11-a-log-that-nobody-reads.md) Nothing was mended while the log was not read
- [G3](bugs/g3-cancelled-calls.md) Calls that a client had given up blocked its calls to healthy routes
- [G6](bugs/g6-a-crowd-of-followers.md) Many followers of one log stalled every route of their gateway
- [G7](bugs/g7-a-log-without-end.md) `mayfly log`, `Route.Log` and `Client.History` did not end on a busy route
- [G9](bugs/g9-impatient-callers-find-no-leader.md) A crowd of impatient callers never looked for the new leader
- [U5](bugs/u5-two-inits.md) Two `init` founded two clusters, and no machine ever started
- [U6](bugs/u6-nodes-per-worker.md) A library client never got an answer after `nodes-per-worker` was changed
- [T2](bugs/t2-a-dead-keepers-machine.md) With A3's fix, one dead keeper's machine stopped every route after a restart
- [T3](bugs/t3-slow-folders.md) With A2's fix, a shard that restarted never served while the witnesses' folders were slow
- [A16](bugs/a16-a-look-held-up-the-count.md) With A2's fix, a shard on a slow store lost its lease
- [A17](bugs/a17-a-count-that-lands-late.md) With A2's fix, a count that landed late made a whole database pass for an old one
- [A26](bugs/a26-a-huge-snapshot-is-gone.md) An accepted loss offered a log whose huge snapshot was on no disk
- [A27](bugs/a27-a-leader-that-hears-one-peer.md) A leader that reached no peer, and heard one, held up a rejoin for good
- [X1](bugs/x1-a-handover-through-a-restart.md) A leader whose shard restarted during its handover never left
- [A34](bugs/a34-a-lone-up-that-hangs.md) With A2's fix, a lone machine's routes stopped five seconds after its `up` hung
- [A39](bugs/a39-slow-clocks.md) With A19's fix, four slow machines without shards all but stopped every route
- [A41](bugs/a41-a-table-that-nobody-can-read.md) A route whose table was damaged on every disk elected leaders without end
- [A49](bugs/a49-a-damaged-record-is-not-told.md) A rejoin waited for a damaged record whose worker it could not mail
- [A51](bugs/a51-an-older-restore.md) After an upgrade, one machine that had missed an earlier restore stopped every route
- [A52](bugs/a52-a-mark-that-was-lost.md) The mark of a restore could be lost, and a machine that had missed it then put good disks behind
- [A53](bugs/a53-a-file-set-aside.md) A `progress` that had been renamed was read as a shard's note
- [A55](bugs/a55-a-new-shard-under-an-old-up.md) With A51's fix, a shard that restarted in the middle of an upgrade stayed down
- [U21](bugs/u21-paused-ups.md) Routes stopped while the `up`s of their launchers were paused
- [O11](bugs/o11-no-room-for-all.md) When the launchers had no room for all the routes, even those that would fit did not serve
- [O12](bugs/o12-paused-workers.md) A machine that was nearly full of workers could stay down after they had all been paused
- [L21](bugs/l21-hung-workers-keep-their-places.md) Workers whose program hung at its start kept others out until their lifetimes ended
- [L22](bugs/l22-the-last-keeper-of-two.md) With launchers and keepers on just two machines, routes stopped if one of them lost its mail
- [L23](bugs/l23-an-old-keeper-covers-for-nobody.md) During an upgrade, an old keeper did not cover for a new one with dead links
- [L24](bugs/l24-trials-and-a-slow-program.md) With the first fixes for L21 and O11, a slow program did not come to run on a machine that it filled
- [L25](bugs/l25-workers-sent-away.md) O11's first fix sent away the workers of routes that were down for a moment
- [L26](bugs/l26-set-aside-for-good.md) With O11's fix, routes stayed down when there was room again for a majority of each
- [L27](bugs/l27-keepers-race-for-places.md) One keeper's spare workers took the places that another's routes needed
- [L29](bugs/l29-trials-without-end.md) With L21's fix, a launcher could grow without bound again
- [L30](bugs/l30-woken-and-sent-away.md) With O11's fix, workers that woke from a pause were sent away
- [M5](bugs/m5-no-mailbox-server-in-common.md) Two workers with no mailbox server in common stopped a route
- [M6](bugs/m6-the-right-program-never-led.md) The one worker with the right program could never lead
- [M9](bugs/m9-a-standby-came-back-beside-a-dead-shard.md) A standby's restart beside one dead shard stopped the routes
- [M20](bugs/m20-a-new-run-at-every-try.md) With M9's fix, slow saves kept a shard with a standby from ever answering
- [S17](bugs/s17-repeats-that-wait-in-the-server.md) Repeats of a slow write took PostgreSQL's connections
- [S18](bugs/s18-a-claim-takes-two-calls.md) No new worker could claim on a PostgreSQL that took over 0.75 s a call
- [C13](bugs/c13-a-crash-report-waits-for-the-log.md) A server that crashed was not restarted while nobody read the log
- [A48](bugs/a48-a-large-memo-stops-a-route.md) One lost disk could stop a route whose logs were nearly full
- [A70](bugs/a70-an-intact-log-without-its-table.md) An accepted loss offered an intact log whose table was on no disk
- [A82](bugs/a82-a-machine-just-in-time.md) With A19's fix, one slow machine held up every store call of the cluster
- [A92](bugs/a92-a-date-held-up-a-deletion.md) A route could not be deleted from a very full disk, or if an object of its was gone
- [S15](bugs/s15-a-pool-that-runs-out.md) A slow PostgreSQL stopped routes, though it answered within 1.5 s
- [V21](bugs/v21-too-many-logs-at-once.md) The loss of many routes with long logs could not be accepted
- [V30](bugs/v30-too-many-newest-values-at-once.md) An inspection of many routes with long logs found healthy shards unreachable
- [K4](bugs/k4-late-reports-after-a-takeover.md) A keeper that had just taken over believed a dead worker's late report
- [K5](bugs/k5-deaf-machines-and-a-storm.md) Deaf machines and a storm at once stopped a route for a little over five seconds
- [L42](bugs/l42-faults-found-in-turn.md) Faults that were found one after another took over five seconds on a slow network
- [L43](bugs/l43-a-dead-link-after-a-takeover.md) A keeper that took over was three seconds late to move a worker with a dead link
- [L70](bugs/l70-a-leader-that-cannot-commit.md) On a slow network, a leader that cannot commit is replaced too late
- [A240](bugs/a240-a-restarting-shard-and-a-slow-network.md) A leader whose shard keeps restarting is replaced too late, if the network slows just then
- [K13](bugs/k13-no-common-server-is-found-late.md) Two workers with no mailbox server in common can stop a route for over five seconds
- [L50](bugs/l50-no-window-for-a-new-keeper.md) A keeper that started during a pause asked for all the successors at once
- [L62](bugs/l62-a-few-quick-calls.md) A few quick calls kept a long replay on a slow shard
- [A61](bugs/a61-votes-judged-late.md) A worker that got no votes was moved up to two seconds late
- [U50](bugs/u50-asking-the-time-in-slow-mail.md) Asking the time kept slow mail slow, and a route was silent for six seconds

### Fixed: other broken promises

- [A400](bugs/a400-a-backlog-fills-the-link.md) After an outage of the store, a crew's backlog fills its workers' links
- [A401](bugs/a401-a-move-waits-for-the-rounds.md) After a full restart, a sleeper's move waits for the other sleepers
- [A410](bugs/a410-a-long-poll-ends-early.md) A long poll can end half a second early
- [A340](bugs/a340-sleep-before-a-reboot.md) The time that a route slept before a lone machine's reboot did not count
- [A290](bugs/a290-an-emptied-shard-counts-again.md) A dead shard that had been emptied showed records again
- [Z90](bugs/z90-a-lost-fork-keeps-its-source.md) A stream whose fork was lost was never freed
- [Z29](bugs/z29-an-unanswered-call-at-the-start.md) One unanswered call keeps a starting shard down on DynamoDB
- [Z74](bugs/z74-trimmed-twice.md) A follower that had missed nothing was ended with `log_trimmed`
- [Z57](bugs/z57-a-trials-date-went-home.md) A machine that stayed out of a trial took the trial's date home
- [Z19](bugs/z19-a-false-rewind.md) A follower was told that the log had gone back, when a leader was only paused
- [Z16](bugs/z16-workers-outlive-a-hung-launcher.md) Workers outlived `--lifetime` while their launcher hung
- [Z36](bugs/z36-log-jumped-over-a-trim.md) `mayfly log` jumped over a trim, and ended well
- [Z37](bugs/z37-a-ttl-of-zero.md) `--ttl 0` held seats for ten minutes
- [Z15](bugs/z15-a-gap-in-the-mail-undid-a-verdict.md) A gap in a worker's mail made the keeper doubt a dead link that it had already found
- [Z6](bugs/z6-a-late-request-called-bad.md) A gateway that woke from a pause answered valid requests with 400
- [Z47](bugs/z47-no-answer-before-the-deletion.md) A route whose deletion had been undone was not reminded, if it had never answered that client before
- [Z32](bugs/z32-no-reminders-after-a-lost-deletion.md) A gateway or library client never again reminded a route whose deletion had been undone
- [Y2](bugs/y2-no-room-for-a-date.md) A route's deletion did not end while most of its disks had no room at all
- [A33](bugs/a33-a-dead-witness-at-every-step.md) With the lease, a power cut beside a dead keeper's machine took over five seconds
- [A37](bugs/a37-a-port-that-was-not-extended.md) A port that `up` had picked was sometimes not kept on its second address
- [A42](bugs/a42-an-election-that-a-rejoin-overtakes.md) An election that a rejoin overtook came up to a second late
- [A43](bugs/a43-a-deaf-leader-and-a-stray-letter.md) A rejoin waited four seconds for a leader that heard no peer
- [A44](bugs/a44-a-successor-on-the-far-side.md) A worker that was moved away from a cut waited for a handover across it
- [A45](bugs/a45-a-keepers-pause-put-off-a-launch.md) A keeper that woke from a pause left a slot empty for three times as long
- [A91](bugs/a91-reminders-without-end.md) Reminders went on to deleted routes, and kept idle workers awake
- [C12](bugs/c12-unknown-parameters.md) The admin port's reads took parameters that they ignored
- [C14](bugs/c14-a-last-line-lost.md) The line that says why a process ends could be lost
- [C20](bugs/c20-a-change-of-the-mail-ended-calls.md) A change of the mailbox servers ended `up`'s calls to the catalog
- [F1](bugs/f1-crews-replaced-for-a-new-mailbox-server.md) A keeper that restarted for a new mailbox server replaced whole crews of healthy workers
- [F9](bugs/f9-a-change-of-the-file-ended-calls.md) A change of the cluster file ended `up`'s calls to the shards
- [G5](bugs/g5-many-dead-routes.md) Many dead routes took the room of the healthy ones
- [G8](bugs/g8-a-stray-command.md) One stray library write made a route's log answer 500
- [G2](bugs/g2-refusals-on-a-slow-store.md) A slow store made the gateway refuse nine calls in ten
- [G30](bugs/g30-sent-away-for-too-long.md) After G10's fix, customers were told to stay away from a route that was back
- [K2](bugs/k2-init-ignored-its-body.md) `POST /v1/init` ignored what it was given
- [K10](bugs/k10-a-creation-got-404.md) A creation that a deletion overtook was told that there is no such route
- [L2](bugs/l2-lost-zone.md) Losing one zone of three stopped routes for up to 13 s
- [L4](bugs/l4-twins.md) Duplicate successors waited for a node that nobody ran
- [L11](bugs/l11-leader-without-peers.md) A leader that had lost its peers and their shards held up their rejoins for seven seconds
- [L13](bugs/l13-backlog-as-congestion.md) Calls that had been lost passed for congestion, and were repeated one at a time
- [L20](bugs/l20-paused-workers-killed.md) With O8's first fix, a full launcher killed paused workers
- [L28](bugs/l28-one-full-launcher.md) A keeper sent workers away though a launcher had room
- [O20](bugs/o20-a-repacking-with-no-room.md) On several machines, a change of `--nodes-per-worker` for which there was no room stopped routes
- [Z80](bugs/z80-the-original-behind-a-pooler.md) A trial restore took over the stopped original's database, through another pooler
- [L32](bugs/l32-short-with-room-to-spare.md) With L27's fix, routes were kept to three workers though there was room for all
- [L40](bugs/l40-a-rejoin-looked-too-seldom.md) A rejoin was up to 0.9 s late to see a term that it had asked for
- [L41](bugs/l41-a-newcomer-missed-the-campaign.md) A worker that just missed a campaign waited a second for the next
- [L61](bugs/l61-a-pre-vote-overtook-the-keeper.md) A pre-vote that overtook the keeper's word was dropped
- [O2](bugs/o2-the-backlog-of-an-outage.md) The backlog of an outage was refused over and over
- [O13](bugs/o13-lost-roll-calls.md) Half of a machine's workers were replaced just after it had recovered
- [O14](bugs/o14-window-and-slow-starts.md) After a storm, launches waited for the window although the cores were idle
- [O15](bugs/o15-window-for-the-dead.md) The window made the recovery from a storm longer
- [P7](bugs/p7-two-seeds-draw-at-once.md) After a power cut one seed started in an instance of its own
- [R3](bugs/r3-unbounded-replay.md) Nothing bounded what a replay had to fetch, or how long it ran
- [R5](bugs/r5-report-of-panics.md) A report of many panics did not fit a letter
- [R6](bugs/r6-shared-replay.md) A worker with many nodes took over five seconds to serve them all
- [R7](bugs/r7-pinned-memory.md) What calls kept in a worker's memory had no total
- [S2](bugs/s2-failover-from-a-dead-machine.md) A PostgreSQL failover took 13 to 20 s if the old primary's machine was dead
- [S8](bugs/s8-objects-of-a-deleted-route.md) A deleted route's objects stayed in S3 for ever
- [S9](bugs/s9-a-lost-value-in-a-copy.md) A lost value in a shard's copy of the routes was never repaired
- [S11](bugs/s11-a-late-upload.md) An upload that came after its route's deletion could stay in S3 for ever
- [S13](bugs/s13-yielding-to-a-hung-disk.md) With S7's fix, a copy went on up to 12 s after its disk had stopped hanging
- [S14](bugs/s14-reading-terms-on-a-slow-store.md) With L6's fix, a group that had no leader used up a slow database's connections
- [S16](bugs/s16-two-elections-thrown-away.md) A crash loop and a retirement each threw an election away
- [S30](bugs/s30-a-founding-passed-for-a-restart.md) A route's founding passed for a restart of its shards
- [T5](bugs/t5-tripled-launches.md) With the first fix for L1, one route that was down tripled every launch in the cluster
- [U13](bugs/u13-needless-trimmed.md) A follower from beyond the log's end was told that the log was trimmed
- [U51](bugs/u51-writes-in-the-lobby-had-no-limit.md) Writes that waited for the time did not count as backlog
- [U60](bugs/u60-connections-to-a-hung-witness.md) Each clock check left a connection behind while a witness hung
- [V2](bugs/v2-a-date-kept-the-bucket-unswept.md) A deleted route that kept its date left its objects in the bucket
- [V40](bugs/v40-shown-as-refilled-too-soon.md) A node was shown as refilled before its disk held the log
- [W2](bugs/w2-calls-that-outlive-their-callers.md) A call went on killing workers for 9.5 s after its caller had gone
- [W4](bugs/w4-abandoned-reads-kept-the-room.md) Large reads whose callers had gone kept small calls out
- [X2](bugs/x2-a-newcomer-is-not-asked.md) A candidate never asked a worker that had started after it stood
- [X3](bugs/x3-a-zombies-refusal.md) A zombie's refusal ended a call that its successor would have answered

### Fixed: tests

- [F2](bugs/f2-exact-indexes.md) The test of the lock example demanded exact indexes
- [F3](bugs/f3-disks-lost-at-different-times.md) The test of a backup of missing disks lost its three disks at different times
- [F5](bugs/f5-load-tests-starve-each-other.md) The packages that load real processes starved each other
- [F6](bugs/f6-tests-on-two-cores.md) `make test` failed on two cores
- [F7](bugs/f7-a-panic-that-is-repeated.md) The test of a bad call demanded exactly two panics
- [F8](bugs/f8-a-reservation-that-held-nothing.md) A port that had been reserved was sometimes in use
- [F10](bugs/f10-the-simulators-tests-outran-gos-limit.md) The simulator's tests together outran Go's limit on a package
- [F13](bugs/f13-an-answer-before-its-request.md) The chaos tests sometimes failed together, with a data race
- [T4](bugs/t4-guards-uncaught.md) With O1's fix two guards were no longer caught

### Fixed since `6a125c19`

- [A24](bugs/a24-only-others-know.md) A disk lost its last second with its worker, and only other processes knew of the writes
- [A120](bugs/a120-sent-away-before-the-memo.md) At full launchers, the keeper ended the last worker that knew of a booking just as its shard came back
- [A403](bugs/a400-a-backlog-fills-the-link.md#what-is-left-a403) After an outage of the store, a write to a busy route waits behind that route's backlog
- [A402](bugs/a402-a-restart-reads-whole-logs.md) A restart of busy shared workers is late when cores, disks or links are short
- [A403](bugs/a403-a-backlog-is-logged-at-once.md) After an outage of the store, routes waited behind their crew's backlog
- [A430](bugs/a430-every-worker-remembers.md) At full launchers beside a dead shard, no crew of mixed routes makes room
- [A440](bugs/a440-only-a-gateway-has-heard.md) A gateway that alone has heard of a change of crews cannot call the routes
- [A442](bugs/a442-a-gap-before-the-verdict.md) A gap in a worker's mail puts off the verdict on its dead links
- [A443](bugs/a443-launches-that-are-never-heard.md) A keeper finds machines without mail one launch at a time
- [A460](bugs/a460-a-load-guessed-too-much.md) A load in short pages makes many reads that find nothing
- [A470](bugs/a470-a-rejoin-under-an-ended-claim.md) A rejoin deposed the leader, although its shard had restarted again
- [CL1](bugs/cl1-the-log-right-was-not-enough.md) A token with the right `log` could not use `mayfly log`
- [CL2](bugs/cl2-a-revoked-admin-watched-on.md) A revoked admin token went on watching
- [CL3](bugs/cl3-a-slow-link-never-got-the-log.md) Over a slow link, the log could never be read
- [CL4](bugs/cl4-watchers-heard-a-silent-route.md) Watchers were told that a silent route answers
- [CL5](bugs/cl5-a-slow-watcher-got-old-maps.md) A slow consumer of Watch was given ever older seat maps
- [CL6](bugs/cl6-a-burst-that-fits-is-refused.md) A burst that fitted got 429s, and so did other customers
- [CL7](bugs/cl7-a-gateway-went-back-to-its-first-certificate.md) A restarted gateway went back to the first certificate
- [CL8](bugs/cl8-the-live-page-was-green-without-a-gateway.md) The live page was green while no gateway ran
- [CL9](bugs/cl9-a-leading-zero-meant-octal.md) The commands read a number with a leading zero as octal
- [CL10](bugs/cl10-a-403-was-undecided.md) The Go client reported a 403 as undecided
- [CL11](bugs/cl11-caches-kept-answers.md) Caches served stale reads
- [CL12](bugs/cl12-six-small-breaks.md) Six small breaks in the gateway and its client
- [CL13](bugs/cl13-a-watch-denied-a-remade-route.md) A watch got 404 for a route that exists
- [CL14](bugs/cl14-a-rotation-failed-the-live-page.md) Rotating the booking token failed the live page's calls
- [CL15](bugs/cl15-gateways-moved-at-a-restart.md) After a lone machine restarted, its gateways' own addresses were dead
- [F11](bugs/f11-tasks-stopped-in-any-order.md) A simulation did not replay, because tasks stopped in any order
- [F12](bugs/f12-the-generator-cut-offsets-short.md) After its fix, the load generator cut offsets short
- [J2](bugs/j2-a-join-in-the-first-second.md) A machine that joined in a cluster's first second panicked
- [K102](bugs/k102-leap-shortens-a-hold.md) A leap of a single machine's clock shortened the holds that ended beyond it
- [K104](bugs/k104-hold-outlasts-its-end.md) A hold can outlast its `expires_at`
- [K109](bugs/k109-a-copy-with-the-standbys-name.md) PostgreSQL failed over to an old copy that had the standby's name
- [K110](bugs/k110-new-routes-ignored-databases.md) New routes were placed without regard to databases
- [K111](bugs/k111-safe-to-ignored-later-routes.md) `safe-to` did not weigh a route that was created after its answer
- [K112](bugs/k112-an-old-records-log-was-not-offered.md) An accepted loss did not offer the log that a move had left
- [K113](bugs/k113-a-backup-lacked-a-new-route.md) A backup could lack a route that had yet to serve
- [K116](bugs/k116-a-flipped-bit-passed-for-a-torn-write.md) A flipped bit in a shard's last commit passed for a torn write
- [K118](bugs/k118-busy-crews-keep-their-places.md) At full launchers beside a dead shard, busy crews made no room
- [K126](bugs/k126-one-shard-fails-a-backup.md) One shard that hung amid its dump failed the whole backup
- [K128](bugs/k128-a-power-cut-after-a-healing.md) A power cut just after a seed's healing took 8.3 s (probably fixed)
- [K134](bugs/k134-a-link-that-is-cut-in-a-handshake.md) A link that was cut amid a TLS handshake was dialled again late
- [K140](bugs/k140-other-sites-booked-seats.md) With no token, another site's page read customers' names and held a seat
- [K141](bugs/k141-a-slip-was-a-token.md) A slip in a token file became a token with every right
- [K144](bugs/k144-untried-sleepers-counted-as-serving.md) Sleepers that could not serve counted as serving until they were tried
- [K145](bugs/k145-the-documents-disagreed.md) The documents disagreed in twelve places
- [K146](bugs/k146-a-view-was-read-with-no-watcher.md) A view was read again after its last watcher had left
- [K147](bugs/k147-a-late-creation-of-a-stream.md) A late try of a creation brings back a deleted stream
- [K148](bugs/k148-a-late-deletion-with-no-id.md) A late deletion with no ID takes the next route of its name
- [K150](bugs/k150-an-upgrade-asks-no-idle-machine.md) `mayfly upgrade` does not ask a machine that runs no worker
- [K151](bugs/k151-a-successor-had-no-place.md) A route with 16 predecessors kept no successor that was replaced
- [K152](bugs/k152-a-late-edit-of-a-setting.md) An edit of a setting that came late counted, though it had been undone
- [K153](bugs/k153-a-machine-was-drained-once-more.md) A machine that had joined again was drained once more
- [K154](bugs/k154-safe-to-went-by-its-own-replicas.md) `safe-to` weighed later routes by its own machine's `--replicas`
- [K156](bugs/k156-a-504-after-a-revert.md) A write just after `predecessors revert` got a 504
- [K157](bugs/k157-an-old-page-of-the-list-hid-a-missing-one.md) In a DynamoDB backup, an old page of the list of routes hid a missing one
- [K158](bugs/k158-broken-records-were-counted-by-table.md) A restore counted a route's broken records in each DynamoDB table apart
- [K160](bugs/k160-short-writes-behind-long-ones.md) Short writes waited behind long ones
- [K161](bugs/k161-an-excerpt-took-quadratic-time.md) A cold call with many look-ups took time in the square of their number
- [K162](bugs/k162-three-readers-of-http-disagreed.md) The gateway's three readers of HTTP disagreed
- [K163](bugs/k163-a-scan-fetched-each-table-twice.md) A long cold scan fetched its tables twice
- [K164](bugs/k164-a-resumed-gateway-made-a-stream-again.md) A resumed gateway made a deleted fork or long stream again
- [L71](bugs/l71-a-leader-whose-copies-lagged.md) A follower whose copies lagged replays for over five seconds when it comes to lead
- [L73](bugs/l73-a-page-across-a-leap.md) A page of the log that spanned a leap of the index was fetched a table at a time
- [L74](bugs/l74-moves-that-helped-were-backed-off.md) The last worker was left on a bad machine, since the others had been moved
- [L75](bugs/l75-calls-waited-though-a-relay-was-found.md) Calls waited out their timers although a relay had been found
- [L76](bugs/l76-a-harmless-call-was-barred.md) A harmless call was barred for a minute, though its leader had lived
- [L85](bugs/l85-the-model-took-every-timer-for-a-lease.md) The simulator's model took every timer for a lease
- [MV1](bugs/mv1-a-dead-machine-is-not-taken-back.md) A dead machine that returns is not used, if the catalog needs it
- [MV2](bugs/mv2-safe-to-counted-a-draining-machine.md) `safe-to stop` counted on a machine that was being drained
- [MV3](bugs/mv3-later-seeds-trusted-no-disk.md) `--trust-disks-after` never acted once the first seeds had been replaced
- [MV4](bugs/mv4-routes-beyond-the-room.md) On several machines, `PUT` accepts routes that have no room
- [MV5](bugs/mv5-a-moved-record-stayed.md) A moved record stayed for good on a disk that returned
- [MV6](bugs/mv6-a-drain-waits-for-a-deletion.md) A drain that waits for a deletion never ends, and gives no reason
- [MV7](bugs/mv7-no-witness-remembers-an-absent-disk.md) A returning disk is refused if every other machine was replaced meanwhile
- [MV8](bugs/mv8-shards-restart-at-full-launchers.md) At full launchers, a restart of the shards keeps routes down
- [MV9](bugs/mv9-rejoined-names-leave-no-mailbox.md) Drained machines that join again take the last mailbox server away
- [MV10](bugs/mv10-an-edit-leaves-no-mailbox.md) One edit of the cluster file leaves no mailbox server
- [MV11](bugs/mv11-idle-routes-keep-their-places.md) On several machines, idle routes make no room for one that is called
- [MV12](bugs/mv12-status-called-a-refill-over.md) With sleep, `status` called a refill over before it had begun
- [MV13](bugs/mv13-a-cut-off-machine-asks-its-old-seeds.md) A machine that was cut off never finds the new seeds
- [MV14](bugs/mv14-a-late-edit-revives-a-machine.md) An edit that arrives late brings a drained machine back
- [MV15](bugs/mv15-a-new-seed-ended-all-sleep.md) A healing ended all sleep
- [MV16](bugs/mv16-two-records-on-one-machine.md) A restart of one machine left routes with two records on one machine, for good
- [MV17](bugs/mv17-a-joined-machine-kept-old-settings.md) A joined machine kept old settings once its contact had left
- [OP1](bugs/op1-deleted-records-on-a-disk-that-was-away.md) A deleted route stayed for good on a disk that was away
- [OP2](bugs/op2-nobody-swept-an-idle-group.md) A deleted stream was never erased if its last fork expired
- [OP3](bugs/op3-no-backup-after-a-start-on-a-full-disk.md) After `up` had started on a full disk, every backup failed
- [OP4](bugs/op4-upgrade-beside-old-workers.md) While routes slept, `mayfly upgrade` raised a version that most workers lacked
- [OP5](bugs/op5-a-revert-beside-a-dead-shard.md) `predecessors revert` stops a serving route if one of its shards is dead
- [OP6](bugs/op6-damage-was-named-an-interval-late.md) `backup --every` kept damage to itself for a whole interval
- [OP7](bugs/op7-a-restore-put-a-majority-in-one-zone.md) A restore on new machines put most of a route's records in one zone
- [OP8](bugs/op8-no-backup-beside-a-dead-machine.md) Beside a dead machine, no backup succeeds while routes are being created
- [OP9](bugs/op9-a-joined-seed-without-its-folder.md) A restore in place leads nowhere if a joined seed has lost its folder
- [OP10](bugs/op10-a-backup-forgot-the-packing.md) A backup forgot a change of `--nodes-per-worker`
- [OP11](bugs/op11-a-backup-of-another-release-said-try-again.md) `backup` said "try again" to a cluster of another release
- [OP12](bugs/op12-a-backup-lacked-an-upgrade.md) A backup that began just after `mayfly upgrade` restored half of the upgrade
- [OP13](bugs/op13-the-manual-let-a-disk-go-too-soon.md) Step 5 of "Replace a disk" passed while nothing could refill
- [PR1](bugs/pr1-one-wrong-mtu.md) One machine of five with a wrong MTU stopped every route
- [PR2](bugs/pr2-no-inodes-and-no-backup.md) With no inode left, shards exited, and after a restart no backup could be taken
- [PR3](bugs/pr3-backups-died-with-their-reader.md) `backup --every` died or stood still with the reader of its output
- [PR4](bugs/pr4-a-stray-character-made-a-new-zone.md) A zone's name with a stray character was a new zone
- [PR5](bugs/pr5-events-split-a-character.md) Events garbled a character that was split between two appends
- [PR6](bugs/pr6-two-misfits-of-streams.md) Streams refused a client that had stopped sending, and a weak `ETag`
- [PR7](bugs/pr7-a-damaged-key-spoilt-a-record-for-good.md) A bit that flipped in a key spoilt a record for good
- [RC1](bugs/rc1-an-early-append-outlived-its-term.md) An early append outlived its term, and a seat was sold twice
- [RC2](bugs/rc2-a-nearly-full-disk-stores-no-term.md) A nearly full disk stored no term, so a minority's restart stopped the route
- [RC3](bugs/rc3-a-leader-without-snapshots-stays.md) A leader that could take no snapshot stayed, and refused every write
- [RE1](bugs/re1-a-shard-waits-for-nothing.md) After a restart beside a dead machine, a shard waited 4.8 s for nothing
- [RE6](bugs/re6-no-backup-beside-a-dead-machine.md) Backups fail beside a dead machine while routes are being created
- [RE7](bugs/re7-healthy-while-a-busy-route-was-down.md) With `--idle-after`, `/healthz` and `/readyz` passed while a busy route was down
- [SM1](bugs/sm1-a-scan-fetches-deleted-values.md) A scan over deleted keys failed for reading too much
- [SM2](bugs/sm2-a-sweep-read-deleted-streams.md) After many small streams were deleted, no source was freed
- [SM3](bugs/sm3-a-read-renewed-nothing.md) A read got 200, and its stream expired at once
- [SM4](bugs/sm4-a-stale-close-succeeded.md) A close with a stale `If-Match` succeeded on a closed stream
- [SM5](bugs/sm5-a-browser-kept-a-410.md) A browser kept a stream's 410 for good
- [SM6](bugs/sm6-a-path-stayed-taken.md) A deleted source's path stayed taken after its last fork had expired
- [SM8](bugs/sm8-a-stall-ran-down-a-ttl.md) A stall deleted streams that had a live reader
- [SM9](bugs/sm9-long-appends-starved-each-other.md) Long appends through several gateways starved each other
- [SM10](bugs/sm10-a-revoked-reader-read-on.md) A live reader that stayed behind read on after its token was removed
- [SM11](bugs/sm11-tail-stopped-at-deep-json.md) One deeply nested message stopped `mayfly tail` for good
- [SM12](bugs/sm12-a-cold-scan-times-out.md) A scan within the limits timed out after a change of leader
- [SM13](bugs/sm13-the-default-machine.md) Which machine `Create` picked depended on which group came first
- [ST1](bugs/st1-deleted-rows-stayed-in-the-table.md) A deleted route's bookings stayed in the DynamoDB table
- [ST2](bugs/st2-functions-never-swept-after-a-restore.md) On Lambda, a restored cluster never deleted an unused object again
- [ST3](bugs/st3-a-reload-between-check-and-commit.md) A reload between a write's check and its commit was missed
- [ST4](bugs/st4-a-join-restarts-every-shard.md) On PostgreSQL, a join restarts every shard of the server
- [ST5](bugs/st5-dynamodb-reads-starved.md) While Queries were slow, a busy route's old bookings could not be read
- [ST6](bugs/st6-one-recovering-database-kept-up-down.md) `up` started nothing while one of several databases was recovering
- [ST7](bugs/st7-a-failover-behind-a-proxy-was-late.md) Behind a proxy, bookings came back 27 s after a failover
- [TA1](bugs/ta1-a-late-creation-undid-a-deletion.md) A late creation undid a deletion
- [TA2](bugs/ta2-a-resumed-follower.md) A follower that was resumed from an image of its memory elected a short log
- [TA3](bugs/ta3-machine-vouches-for-itself.md) A machine that another had joined confirmed its own wrong clock
- [TA5](bugs/ta5-logged-time-stands-still-in-sleep.md) Logged time that was ahead stood still while its route slept
- [TA7](bugs/ta7-a-resumed-library-client.md) A library client that was resumed from an image of its memory took another read's answer
- [TA9](bugs/ta9-late-letters-set-the-time-back.md) Two repeated letters to an earlier worker made a leader stamp a minute in the past
- [TB1](bugs/tb1-a-standby-with-a-recovery-target.md) A standby with a recovery target confirmed commits that its promotion discarded
- [TB3](bugs/tb3-live-reading-counted-half.md) A stream expired within its TTL of a live reader's leaving
- [TB4](bugs/tb4-a-trim-refused-calls-with-no-offset.md) A trim refused calls that named no offset
- [TB5](bugs/tb5-a-watch-spanned-a-restore.md) The Go client's Watch went back across a restore
- [TB6](bugs/tb6-watchers-stayed-at-a-deaf-gateway.md) Go watchers stayed behind at a gateway that had lost its mail
- [TB7](bugs/tb7-a-401-had-no-cors-header.md) A web page could not read a stream's 401
- [TB8](bugs/tb8-a-page-of-two-moments.md) A fork's page mixed two moments
- [TC1](bugs/tc1-a-move-inherited-from-an-empty-folder.md) A move inherited from a volume that was not mounted, and the real one never counted again
- [TC2](bugs/tc2-a-stopped-routes-last-log-was-swept.md) A returning disk with a stopped route's last log was erased
- [TC3](bugs/tc3-pruning-after-a-lapse.md) One backup after a leap of the clock or an outage removed all the others
- [TC4](bugs/tc4-partial-backups-were-all-pruned.md) A series of partial backups kept no hourly or daily one
- [TC6](bugs/tc6-safe-to-did-not-wait-for-its-own-shard.md) `safe-to --wait` at a restarted machine did not wait for that machine's shard
- [TC7](bugs/tc7-a-fork-read-other-bytes-after-a-revert.md) After a revert of its source's group, a fork read bytes that it never had
- [TC8](bugs/tc8-a-successor-answered-as-the-old-version.md) After an accepted loss, new writes were answered as the version before `mayfly upgrade`
- [TC9](bugs/tc9-pruning-missed-damage.md) Pruning removed the last backup before a damaged one
- [TC10](bugs/tc10-one-bad-entry-cost-a-snapshot.md) One bad entry made `accept-loss` give up a whole snapshot
- [TD1](bugs/td1-a-late-first-bid.md) A late first bid made a sound worker end itself
- [TD2](bugs/td2-a-whole-spare-was-passed-over.md) A witness whose file had gone passed over its spare copy
- [TD3](bugs/td3-a-flip-on-the-way-to-postgresql.md) A bit that flipped on the way to PostgreSQL sold a seat twice
- [TD4](bugs/td4-a-shard-at-its-quota-exits.md) A shard whose quota stayed full exited again and again
- [TD5](bugs/td5-a-resumed-gateway-appends-again.md) A resumed gateway made answered appends a second time
- [TE1](bugs/te1-a-restart-undid-a-raised-retention.md) A restart undid a raised `log-retention`
- [TE2](bugs/te2-a-flag-could-not-be-taken-back.md) A joined machine's flag stayed in force after it was taken away
- [TE3](bugs/te3-a-last-log-was-let-go.md) `safe-to destroy` and `drain` let the disk with a route's last log go
- [TE5](bugs/te5-a-clock-ahead-thinned-a-series.md) A clock that was two hours ahead removed the last hour's backups
- [TE6](bugs/te6-a-default-that-no-group-ran.md) The default state machine was one that no group had run
- [TE7](bugs/te7-streams-did-not-stay-asleep.md) With `--idle-after` from one machine, groups of streams did not stay asleep
- [TF1](bugs/tf1-a-bad-sector-under-postgresql.md) A bad sector in one of five databases stopped a route
- [TF2](bugs/tf2-a-damaged-note-of-standbys.md) A damaged note of standbys in one of five databases stopped everything
- [TF3](bugs/tf3-the-fault-of-a-destroyed-standby.md) A sound standby was refused for the setting of a destroyed one
- [TF4](bugs/tf4-a-note-from-before-pg-upgrade.md) After pg_upgrade, a promoted backup was accepted
- [TG1](bugs/tg1-ttls-kept-each-other-from-ending.md) Many streams with a TTL kept each other from expiring
- [TG2](bugs/tg2-a-replaced-worker-could-not-start.md) A worker program that was replaced in the data folder could not start
- [TG3](bugs/tg3-removing-a-line-revoked-nothing.md) Removing a token's line left the token valid
- [TG4](bugs/tg4-a-repeated-deletion-took-the-next-fork.md) A repeated deletion with If-Match took the next fork at its path
- [TG6](bugs/tg6-an-interrupted-backup-stopped-forks.md) An interrupted backup stopped forks for 30 s
- [TG7](bugs/tg7-a-hung-shard-stopped-forks.md) A backup beside a shard that hung failed forks for 10 s
- [TH1](bugs/th1-the-sandbox-held-deleted-files.md) The workers' sandbox kept a deleted file's room
- [TH2](bugs/th2-slow-syncs-stop-a-shard.md) Slow syncs, which used to be ridden out, stop a cluster
- [TI1](bugs/ti1-a-flag-took-the-retention-with-it.md) To take a joined machine's flag away undid a seed's longer retention
- [TI2](bugs/ti2-a-drain-ends-the-files-trust.md) A drain turns off the `trust-disks-after` that every file has
- [TI3](bugs/ti3-a-mode-in-the-url.md) With `default_query_exec_mode=exec` in its URL, no shard started
- [TI4](bugs/ti4-a-waiting-edit.md) An edit that waits for a restart undoes a later change
- [TI5](bugs/ti5-short-ttls-on-a-slow-store.md) On a slow store, a short TTL runs late
- [TJ1](bugs/tj1-a-list-that-outgrew-its-count.md) With many routes, a shard whose disk had been away never served again
- [TJ2](bugs/tj2-a-copied-folder-was-never-synced.md) `up` confirmed writes on copied files that it had never synced
- [TJ3](bugs/tj3-a-watch-missed-its-comments.md) A watch missed its comments while reads were slow
- [TK1](bugs/tk1-old-writes-only-in-the-head.md) A DynamoDB backup lost a quiet route's last sales, however old they were
- [TK3](bugs/tk3-events-and-pages-disagree.md) Events and pages disagree about an offset within a character
- [TU2](bugs/tu2-events-began-within-a-character.md) The stock client garbled a character between its first page and its events
- [UA4](bugs/ua4-a-public-method-was-renamed.md) A public method was renamed, with no gain for users
- [UA1](bugs/ua1-create-needed-the-shards.md) A library client that could not reach the shards could not `Create`
- [TK4](bugs/tk4-skew-loses-a-page-of-routes.md) A DynamoDB backup with skew loses a page of the list of routes
- [TL1](bugs/tl1-pruning-keeps-the-damaged-backup.md) Pruning kept an hour's damaged backup, and removed its sound ones
- [TL2](bugs/tl2-green-while-the-gateway-had-no-mail.md) Every check passed while the only gateway had no mail
- [TL3](bugs/tl3-a-route-created-during-a-stop-waits.md) The manual promised too much for routes that are created during a stop
- [TL4](bugs/tl4-ready-while-a-sleeper-was-down.md) The checks passed while a sleeper could not be served
- [TL5](bugs/tl5-a-second-loss-hid-returned-disks.md) After a second accepted loss, nothing said that the first one's disks were back
- [TL6](bugs/tl6-a-machines-own-store-was-in-no-backup.md) A machine on another kind of store was in no backup
- [TM1](bugs/tm1-a-wiped-trial-machine-condemned-every-disk.md) A wiped machine that had run in a trial joined the original, and every disk was condemned
- [TO1](bugs/to1-parallel-puts-pass-the-room.md) Routes that were created at once all passed the check of the room
- [TO2](bugs/to2-a-join-undoes-a-raised-retention.md) A join undid a raised retention
- [TO3](bugs/to3-a-shorter-retention-never-counts.md) A shorter retention never counted
- [TO4](bugs/to4-root-locked-the-owner-out.md) A check by root locked a series' owner out
- [TO5](bugs/to5-a-replacement-on-another-store.md) A replacement of the same name runs on another kind of store
- [TP1](bugs/tp1-yes-accepts-unshown-losses.md) `accept-loss --all --yes` accepts losses that were never shown
- [TP2](bugs/tp2-the-second-yes-is-refused.md) A repeated `--yes` is refused again beyond twenty routes
- [TP3](bugs/tp3-a-reverted-machine-vouched-for-itself.md) A reverted machine vouched for itself, and a seat was sold twice
- [TQ1](bugs/tq1-full-disks-gave-their-records-up.md) Two full disks gave their records up, so one lost disk stopped the route
- [TR1](bugs/tr1-a-timer-fired-before-its-deadline.md) A timer fired before its deadline
- [TR2](bugs/tr2-a-lease-from-before-a-machine-was-alone.md) A leap shortened a lease that was given while two machines agreed on the time
- [TR3](bugs/tr3-another-scopes-lease-delayed-a-timer.md) Another scope's lease made a timer late by a whole outage
- [TR4](bugs/tr4-a-retired-scopes-label-stayed.md) A retired scope's label and one request ID stayed in the records
- [TS1](bugs/ts1-joined-machines-stayed-on-the-old-database.md) Joined machines stayed on the old database after a move
- [TS2](bugs/ts2-any-old-landmark-let-a-copy-in.md) Any old landmark let a copy take the original's database
- [TS3](bugs/ts3-a-joined-seed-with-a-disk-of-its-own.md) A joined seed that had lost its folder, but not its shard's mount, could not be restored in place
- [TS4](bugs/ts4-refilled-pointed-to-a-drop.md) While a loss was being undone, `refilled` never passed, and pointed to `predecessors drop`
- [TS6](bugs/ts6-a-stand-in-that-restarts.md) Restarts of a stand-in condemned the real disk
- [TS7](bugs/ts7-a-restore-dropped-the-retention.md) A restore from a backup dropped the cluster's `log-retention`
- [TS8](bugs/ts8-only-joined-machines-were-left.md) A restore in place never opened if only joined machines were left
- [TS9](bugs/ts9-two-leaps-emptied-a-series.md) Two leaps of the clock in a row emptied a series of backups
- [TT1](bugs/tt1-one-slow-link-slowed-every-census.md) One slow link slowed every shard of a large cluster
- [TT2](bugs/tt2-one-stale-seed-stopped-inheritance.md) One stale seed kept new seeds from learning of an absent shard
- [TT3](bugs/tt3-deputies-sold-beside-restored-seeds.md) Deputies sold on beside restored seeds, so a seat was sold twice
- [TT4](bugs/tt4-a-deputys-file-had-no-spare.md) One flipped bit in `progress.deputy` kept its machine from starting
- [TT5](bugs/tt5-lost-datagrams-held-up-every-census.md) Lost datagrams held up every census
- [TU1](bugs/tu1-a-second-reboot-fired-a-timer-early.md) A second reboot fired a lease's timer early
- [TU3](bugs/tu3-a-late-creation-found-the-successor.md) A late creation with a key was given another's stream or route
- [TU4](bugs/tu4-a-timer-for-now-waited-a-whole-outage.md) A timer for the present waited as long as the last outage
- [TV1](bugs/tv1-an-old-dry-run-covered-a-new-loss.md) An old dry run covered a new loss
- [TV3](bugs/tv3-a-silent-launcher-spoke-for-the-sleepers.md) One silent launcher made the checks pass for sleepers that no program could run
- [TV4](bugs/tv4-a-gateways-old-file-kept-the-old-database.md) A gateway's old cluster file kept joined machines on the old database
- [TW1](bugs/tw1-full-shards-ended-a-stream-in-use.md) Full shards ended a stream that was in use
- [TW2](bugs/tw2-a-timer-caused-elections-beside-full-shards.md) A timer with long names caused an election each second beside full shards
- [TX1](bugs/tx1-joiners-ignored-their-gateways-file.md) Joined machines stayed on the old database, though every file was right
- [TX2](bugs/tx2-deputies-sold-again-after-ten-seconds.md) An old cluster sold again ten seconds after its restored seeds had stopped
- [WN1](bugs/wn1-an-empty-disk-counted-too-soon.md) After a restore, an empty disk counted too soon, and was refused as a copy's
- [TK2](bugs/tk2-skew-around-a-snapshot.md) A DynamoDB backup with skew loses a route that was taking a snapshot
- [UB2](bugs/ub2-one-restored-seed-among-new-machines.md) The old cluster sold beside a seed that was restored among new machines
- [UB4](bugs/ub4-a-forgotten-machine-on-a-shared-database.md) On a shared database, a forgotten machine could not be restored
- [XA2](bugs/xa2-an-old-disk-never-catches-up.md) An old disk filled up, and never caught up
- [XA3](bugs/xa3-the-real-disk-after-a-copy.md) After a copy that lagged by under a second has served, the real disk is refused
- [XA4](bugs/xa4-safe-to-opened-no-seal-on-postgresql.md) On PostgreSQL, `safe-to destroy` checked no checksum
- [XA5](bugs/xa5-a-bad-page-stopped-a-route.md) One bad page in one of five databases stopped a route for good
- [XA7](bugs/xa7-fences-that-vanish-from-postgresql.md) After a blank page of fences, a trusted record hid all that it went on to acknowledge
- [XA8](bugs/xa8-a-damaged-witness.md) A witness whose file was damaged believed old disks
- [XB1](bugs/xb1-a-resumed-leader.md) A leader that was resumed from an image of its memory sold a seat twice
- [XB2](bugs/xb2-a-resumed-gateway.md) A gateway that was resumed from an image of its memory confirmed holds with other customers' answers
- [XB3](bugs/xb3-sleeper-never-fires-its-timer.md) A route that took a write after its order to sleep never fired that write's timer
- [XB4](bugs/xb4-a-shard-without-inodes-kept-exiting.md) A shard whose disk had no inodes exited again and again
- [XB5](bugs/xb5-deleted-ranges-fill-a-group.md) Deleted ranges made a small group refuse writes as full
- [XB6](bugs/xb6-reads-hide-stuck-writes.md) One reader kept a leader in office whose writes were all stuck
- [XB7](bugs/xb7-a-rejoin-takes-the-wrong-branch.md) After a resumed leader had forked its term, a rejoin could take the wrong branch
- [XC1](bugs/xc1-a-revert-brought-back-an-empty-fork.md) A revert brought back a fork whose inherited bytes had been freed
- [XC2](bugs/xc2-a-damaged-shard-deleted-a-predecessor.md) A damaged shard deleted the last copy of a predecessor
- [XC3](bugs/xc3-the-sweep-took-a-predecessors-record.md) The sweep erased a predecessor's last whole record
- [XC4](bugs/xc4-a-backup-had-an-empty-fork.md) A backup had a fork, but not the bytes that it inherited
- [XC5](bugs/xc5-a-successors-copies-were-erased.md) A keeper erased the last copies of a log
- [XC6](bugs/xc6-settings-that-differ.md) A joined machine's keeper trimmed logs by a retention that had been raised
- [XC7](bugs/xc7-a-late-call-on-a-route.md) A late deletion took the next route of its name, and a late creation undid a deletion
- [XC7](bugs/xc7-a-late-deletion-took-the-next-stream.md) A late try of a stream's deletion took the next stream at its path
- [XD1](bugs/xd1-other-sites-read-streams.md) With no token, another site's page listed and read every stream
- [XD2](bugs/xd2-commands-gave-tokens-away.md) Pressing Tab sent the admin token in the clear to any local user
- [XD3](bugs/xd3-a-monitor-read-last-words.md) A monitor token was shown a customer's data when a panic ended a worker
- [XD4](bugs/xd4-one-admin-call-took-gigabytes.md) One admin call of 15 MB took `up` to 2 GB
- [XD5](bugs/xd5-streams-printed-terminal-controls.md) `mayfly streams` printed a writer's control characters
- [XD6](bugs/xd6-passwords-reached-the-log.md) Some passwords reached the log, and some got no warning
- [XD7](bugs/xd7-admin-port-served-other-sites.md) With no token, the admin port carried out any GET of another site's page
- [XD8](bugs/xd8-a-slow-body-outlasted-its-token.md) A revoked token was shown a booking made 16 s later
- [XE2](bugs/xe2-a-repeated-key-stalled-its-producer.md) A repeated key did not move its producer on
- [XE3](bugs/xe3-a-repeated-key-got-another-answer.md) A repeat by key got another answer than the first
- [XE4](bugs/xe4-a-fork-at-minus-one.md) A fork at `-1` of a trimmed stream got 410
- [XE5](bugs/xe5-small-reads-beside-large-values.md) A call that read 750 bytes failed for reading too much
- [XE6](bugs/xe6-the-list-walked-deleted-streams.md) After many deletions, the list of streams timed out
- [XE7](bugs/xe7-a-retired-scope-leaves-traces.md) A retired scope's timers and expiring answers stayed in the records
- [XF1](bugs/xf1-a-dead-connection-to-lambda.md) One dead connection to Lambda's API kept every worker from starting
- [XF2](bugs/xf2-bytea-output.md) With `bytea_output = 'escape'`, `up` served once and never started again
- [XF3](bugs/xf3-hung-s3-stopped-dynamodb-calls.md) While S3 hung, routes that needed only DynamoDB stopped too
- [XF4](bugs/xf4-a-sleeper-kept-its-objects.md) Deleted bytes stayed in S3 for as long as their group slept
- [XF5](bugs/xf5-a-table-that-became-global.md) A table that became global was not refused
- [XF6](bugs/xf6-a-promoted-copy-without-a-note.md) A promoted copy with no note of standbys was accepted
- [XF7](bugs/xf7-no-series-on-nfs.md) No series of backups can be kept on NFS
- [XF8](bugs/xf8-one-worker-out-of-memory-stopped-the-unit.md) One worker out of memory would stop its machine's whole unit
- [XF9](bugs/xf9-a-base-backup-answered-for-the-standby.md) A base backup confirmed commits in the standby's place
- [XF10](bugs/xf10-a-restored-table-with-skew.md) A DynamoDB backup from amid writes restored a busy route with nothing left
- [XF11](bugs/xf11-the-stack-could-not-use-a-restored-table.md) The AWS stack could not use a restored table, and left it with no backups
- [XG1](bugs/xg1-a-flipped-count-shortened-a-record.md) One flipped bit made a trusted record forget a write
- [XG2](bugs/xg2-flipped-orders-misplaced-a-record.md) A flipped bit in a worker's orders put its record on another shard
- [XG3](bugs/xg3-flipped-orders-trimmed-the-log.md) A flipped bit in a worker's orders deleted nine tenths of the log
- [XG4](bugs/xg4-a-spoilt-record-passed-for-whole.md) `safe-to destroy`, `backup` and `restore --check` took a spoilt record for a whole one
- [XG5](bugs/xg5-flipped-counts-condemned-sound-disks.md) Flips on one machine's link had three sound disks marked as lost
- [XG6](bugs/xg6-a-flipped-revision-froze-the-list.md) A flipped revision froze the list of machines
- [XG7](bugs/xg7-a-long-series-needed-too-many-files.md) A long series could not be restored under a limit of 1,024 open files
- [XG8](bugs/xg8-one-link-spoilt-two-records.md) With three replicas, one bad link sold a seat twice
- [Z10](bugs/z10-created-between-dumps.md) A route that is created between the dumps of two databases comes back stopped
- [Z11](bugs/z11-objects-from-before-a-restore.md) After a DynamoDB restore, a deleted route's older objects stay in S3
- [Z11](bugs/z11-fixed-by-noting-a-tables-origin.md) After a DynamoDB restore, a deleted route's older objects stayed in S3
- [Z75](bugs/z75-late-seeds-with-no-known-cause.md) A rejoin deposes a leader that replays, and other causes of late seeds

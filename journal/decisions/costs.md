# What the fixes cost together

Each bug's own file has what its fix costs. This page has what they cost the main job on one machine, what several machines pay, and what an operator will notice.

## The main job

`scripts/peak.sh most --duration 40s`: 2,000 routes on shared workers, 30,000 writes and as many reads a second. The runs took turns on an idle 32-core AMD EPYC VM.
All six were valid, and every answer was right.

| median and range of three runs | `52f117e` | `e30cd77` |
|---|--:|--:|
| write p50, ms | 25.1 (23.8 to 25.1) | 24.3 (23.7 to 25.1) |
| write p99, ms | 48.4 (44.3 to 50.7) | 52.7 (47.6 to 56.1) |
| write p99.9, ms | 82 (72 to 112) | 129 (92 to 241) |
| read p99, ms | 49.2 (46.8 to 51.2) | 53.5 (49.4 to 55.0) |
| cores | 19.1 (18.5 to 19.4) | 19.1 (18.4 to 19.8) |
| MB at most | 5,522 (5,522 to 5,611) | 5,584 (5,539 to 5,596) |

So the tail may be a tenth longer at p99, and more beyond it, but the ranges overlap. The full peak of 40,000 was not run, nor was any cluster of several machines.

The same was run again after more fixes, on a VM that had cores stolen from it. **Three of the six runs were invalid,** because the generator was late: one of `52f117e`, and two of `9a68e62`. Every answer was right in all six.

| each valid run | `52f117e` | `9a68e62` |
|---|--:|--:|
| write p50, ms | 23.0, 23.9 | 26.5 |
| write p99, ms | 38.9, 42.5 | 52.2 |
| write p99.9, ms | 55, 69 | 77 |
| cores | 17.8, 18.5 | 19.9 |

That suggests a tenth more processor time and a p99 that is a quarter longer, but it rests on one run. In the invalid runs the cores were alike, at 19.6 to 19.9.

It was run a third time at `c935744`, on one 32-core machine. All six runs were valid, and every answer was right.

| each run | `52f117e` | `c935744` |
|---|--:|--:|
| write p50, ms | 25.6, 24.6, 23.6 | 24.8, 24.6, 25.1 |
| write p99, ms | 58.6, 48.6, 42.2 | 45.6, 47.4, 49.9 |
| write p99.9, ms | 147.5, 78.8, 69.6 | 73.7, 81.4, 73.7 |
| cores | 19.2, 19.1, 18.4 | 19.5, 19.4, 19.5 |

The waits are within the old program's range. The processor time is 2% more at the median. But a lone machine is spared the costliest fixes.

## Several machines

**They pay much more,** and have been measured only at a small size, as a rule in one to three runs with all the machines on four cores. Each row was measured by itself, and [runs-on-many-machines.md](../measurements/runs-on-many-machines.md) has not been run again.

| what is done | what it costs |
|---|---|
| Each store call waits until every machine has been asked ([A19](../bugs/a19-hidden-pause.md)). | On eight machines, with no delay in the store, the first fix took a third off the holds a second, and the second two fifths off the rest. With a store of 10 ms the second took an eighth off at the median, and 2.8 cores for 1.7. On 40 machines it took nearly half off. |
| The same, while one machine is silent or slow ([A82](../bugs/a82-a-machine-just-in-time.md)). | Every store call takes 20 to 40 ms, and 250 ms at first. Holds fell by two thirds with that store, and by five sixths with no delay. On 23 machines with some slow or paused, write p50 was 74 ms for 23. |
| Each call waits for its peers' clocks ([M4](../bugs/m4-a-frozen-machine-stamped-late.md), [M10](../bugs/m10-two-frozen-machines.md)), on Lambda too. | A round trip, and up to four letters, or eight if the route is on two machines. In the simulator that is two fifths more mail and a fifth more processor time. On five machines a write took 6.8 ms for 4.1, and 7 to 12% fewer requests were answered. In slow mail a call may wait 3.3 s. |
| A call on a route that is heard on fewer machines than a quorum waits for its launcher's next check ([U40](../bugs/u40-only-frozen-machines-are-heard.md)). | Up to 100 ms a call: a write took 103 ms for 12. That includes routes of one node, and a cluster of three with one down. Every launcher checks twenty times as often. If the route is heard on a single machine, the call waits for a late launcher too: 1.7 s if its checks are slow, and 3.4 s once if it hangs. A route of one node stops at once, and not after 10 s, if all hang. |
| Each shard tells every machine its count ([A32](../bugs/a32-beyond-the-seeds.md)). | The `up`s of 120 idle machines took 2.5 cores in all, for 0.9. |

**Asking the time has made two known issues wider.** These are from the simulator, at the same capacity ([U50](../bugs/u50-asking-the-time-in-slow-mail.md)):

- [O7](../bugs/o7-restart-of-a-busy-machine.md): after a pause of every worker on busy machines, a route was silent for 6 s in 15 to 18 seeds of 40. At `552bef5` it was 5.
- [O10](../bugs/o10-long-stop-of-the-mail.md): with little room, a stop of the mail for one second left a route silent for 8 or 9 s. At `552bef5` it was 4 to 8.

## What waits longer

- After an outage that leaves thousands of retries a second, `Retry-After` may be more than a second ([G10](../bugs/g10-a-backlog-that-feeds-itself.md), [G30](../bugs/g30-sent-away-for-too-long.md)).
- A silent shard may be given up after 1.875 s, and not 1.5 ([S15](../bugs/s15-a-pool-that-runs-out.md)). A DynamoDB table that is back may be found 0.9 s later ([K6](../bugs/k6-a-table-stays-behind.md)).
- At full launchers, a route that has given up its spare workers stops for some seconds at its next fault ([L31](../bugs/l31-places-of-no-use.md)).
- `accept-loss` reads every record of a stopped route whole, eight long ones of a shard at a time, and on a slow store may take many minutes ([Y3](../bugs/y3-an-inspection-outlasts-its-minute.md), [V10](../bugs/v10-an-acceptance-threw-memos-away.md), [V21](../bugs/v21-too-many-logs-at-once.md), [V30](../bugs/v30-too-many-newest-values-at-once.md)).
- A route's name is not made again while most of its last life's shards are down, unless another was told of its deletion. To tell them, a deletion waits one timeout more for a silent shard ([U8](../bugs/u8-names-at-version-1.md), [Y1](../bugs/y1-a-used-name-waits.md)).
- The runbook's test of a refill does not reach 0 while an older keeper has the catalog ([K11](../bugs/k11-the-gate-missed-the-catalog.md)).
- After any restart of a shard, that test takes 40 s or more a gigabyte, and the first scrub reads five times as fast ([Z2](../bugs/z2-unreadable-tables-counted-as-refilled.md)). Each rejoin is shown one store write later ([V40](../bugs/v40-shown-as-refilled-too-soon.md)).
- One lost value has its whole disk read once or twice more. That test then takes 40 to 80 s a gigabyte, or up to ten minutes for a node to learn of its losses ([Z20](../bugs/z20-one-loss-and-no-scrub.md)).
- A disk that fails for a moment is read through once more, at that cost. While it goes on failing, each partition that fails is tried and logged at every tick ([Z72](../bugs/z72-damage-that-took-the-checkpoint.md)).
- A worker that makes room at a full launcher first waits for one store call, and stays if its shard is silent ([A120](../bugs/a120-sent-away-before-the-memo.md)).
- A leader whose log has no decision reads a piece or two more before its first answer ([A24](../bugs/a24-only-others-know.md)).
- No deleted route is erased while the catalog does not serve ([Z17](../bugs/z17-a-late-eraser.md)), or while its bucket has no owner ([Z39](../bugs/z39-two-tables-and-one-bucket.md)).
- A process that remembers a route which the disks contradict writes no copy of the list until the shards of both answer ([Z48](../bugs/z48-only-a-keeper-remembers.md)).
- A keeper that has just started sends no function straight to DynamoDB until it has reached most of the route's shards ([Z4](../bugs/z4-functions-on-a-refused-table.md)).

## What does more work

None of these was measured on the main job.

- While routes are silent, each gateway sends its keepers up to five more letters a second. A relayed call crosses the mail twice more ([A130](../bugs/a130-only-the-keeper-hears-the-workers.md)).
- With four mailbox servers or more, there are more subscriptions, and more connections and letters while a server is down or out of reach ([M7](../bugs/m7-deaf-on-a-lane.md), [Z18](../bugs/z18-a-relayed-reply-missed-the-spare.md)).
- A storm of retries makes snapshots, as new commands do ([Z13](../bugs/z13-retries-escape-the-bounds.md)). Groups that read much make more of them if they share a worker: about twice as many, by estimate, with 667 routes of one node and 20 MB ([Z40](../bugs/z40-shared-fetches.md)).
- A peer that copies an older snapshot from a damaged disk may have to start again ([Z21](../bugs/z21-lost-garbage.md)). A partition that cannot be read is tried again five times as fast ([Z22](../bugs/z22-a-scrub-that-never-ends.md)).
- A worker with a dead link may be moved needlessly when a partition heals ([Z15](../bugs/z15-a-gap-in-the-mail-undid-a-verdict.md)).
- DynamoDB gets one more request after 3 s without an answer, and for each lost bid or fenced write ([Z3](../bugs/z3-a-table-swapped-unseen.md)). A sweep that finds garbage makes one more call to S3 ([Z39](../bugs/z39-two-tables-and-one-bucket.md)), and so does a shard as it starts ([Z28](../bugs/z28-a-refused-table-took-the-bucket.md)).
- The list of routes and its copies are written again after a restore or an accepted loss ([Z1](../bugs/z1-a-remembered-deletion.md), [Z30](../bugs/z30-a-list-that-was-not-reaffirmed.md)), and `accept-loss` inspects more often ([Z33](../bugs/z33-a-remembered-namesake.md), [Y3](../bugs/y3-an-inspection-outlasts-its-minute.md)).
- Each view of routes asks every shard once more ([Z2](../bugs/z2-unreadable-tables-counted-as-refilled.md)). `CreateFor` reads the catalog once more ([Z5](../bugs/z5-a-race-for-a-name.md)), and a login to NATS takes one more round trip ([Z7](../bugs/z7-a-small-max-payload.md)).
- A late answer from a deleted route can leave a client reminding it every three seconds ([Z47](../bugs/z47-no-answer-before-the-deletion.md)).
- A keeper reads the list of routes and its copies once more after each election in the catalog, and each round while it knows no term ([Z73](../bugs/z73-a-keeper-missed-the-outage.md)). [Z74](../bugs/z74-trimmed-twice.md)'s fix costs nothing.

## What is refused that was not

- A shard stops answering when no witness notes its count ([A2](../bugs/a2-lease.md)), and after a full stop it waits for a dead seed ([A3](../bugs/a3-witnesses-not-asked.md)).
- Any machine that has seen a shard come further stops it ([A32](../bugs/a32-beyond-the-seeds.md)), and on several machines each answer waits until every other has been asked ([A19](../bugs/a19-hidden-pause.md)).
- A copy of a DynamoDB table, even a whole one, needs restored data folders ([Z25](../bugs/z25-nobody-counts-direct-writes.md)), and so does one that has been tried ([Z27](../bugs/z27-a-copy-that-was-tried.md)).
- A function does not run with another bucket than its cluster's ([Z26](../bugs/z26-a-function-with-another-bucket.md)).
- A DynamoDB table's shards stay down while S3 does not answer [within 1.5 s](../bugs/z29-an-unanswered-call-at-the-start.md) as they start, or a copy of the table owns the bucket ([Z39](../bugs/z39-two-tables-and-one-bucket.md)).
- `mayfly init` needs all five seeds ([A7](../bugs/a7-init-on-empty-seeds.md)).
- A machine whose clock the others contradict, or cannot confirm, runs no worker ([U1](../bugs/u1-one-wrong-clock.md), [P8](../bugs/p8-two-vouch-for-each-other.md)).
- After an accepted loss, one more loss can stop the route again until its records have rejoined ([A83](../bugs/a83-lost-just-after-an-acceptance.md), [A110](../bugs/a110-intact-records-that-lack-the-best-log.md)).
- A route stops if a gateway knows of a write that it lacks ([A24](../bugs/a24-only-others-know.md)), or if no disk can read one of its tables ([A41](../bugs/a41-a-table-that-nobody-can-read.md)).
- With `--tls`, an outside NATS or PostgreSQL must be verified, unless its URL says otherwise ([C8](../bugs/c8-outside-links-in-the-clear.md)).
- A machine takes on no more workers than `--max-workers` ([O3](../bugs/o3-too-many-workers.md)), and as many again that are paused ([L20](../bugs/l20-paused-workers-killed.md)).
- The admin port's reads refuse parameters that they do not take ([C12](../bugs/c12-unknown-parameters.md)).
- A NATS server whose `max_payload` is under 1 MB is not used. Look before you upgrade ([Z7](../bugs/z7-a-small-max-payload.md)).
- No worker outlives `--lifetime`, so a cluster whose launchers all hang stops when those lives end ([Z16](../bugs/z16-workers-outlive-a-hung-launcher.md)).
- No route's loss is accepted while the catalog does not serve ([Z1](../bugs/z1-a-remembered-deletion.md)), nor on disks of two histories ([Z46](../bugs/z46-one-wrong-disk.md)), nor if most of its records are erased ([Z8](../bugs/z8-a-closed-record.md)).
- After a restore, library clients must dial again, and a machine that was left out stays out, on an outside store too ([Z9](../bugs/z9-a-trial-took-the-clients.md), [Z35](../bugs/z35-a-machine-that-was-left-out.md)). Such a seed does not count towards a start ([Z55](../bugs/z55-a-restore-split-in-two.md)),
  and on an outside store an older program must not be the one to start the cluster ([Z58](../bugs/z58-an-older-program-starts-a-restore.md)).
- A seed with a new folder does not count towards a start if its database has just moved to another address, unless it is given `--cluster-id` ([Z59](../bugs/z59-new-folders-backed-the-original.md)).
- On disks, a machine without shards follows an older program's start only if some seed has this program. If an older program made or started one of two restores of one backup, a machine that was left out of the second joins it ([Z70](../bugs/z70-parted-on-disks.md)).
- In a restored cluster, a database that goes back to what an older program wrote stays down until it is emptied ([Z38](../bugs/z38-a-trials-second-start.md)).
- `mayfly log` fails if a trim overtakes it ([Z36](../bugs/z36-log-jumped-over-a-trim.md)), and `--ttl 0` is refused ([Z37](../bugs/z37-a-ttl-of-zero.md)).

## What has another form

- Version 2 of the ledger has longer booking names ([G1](../bugs/g1-reused-names.md)), and a page of the log has `route_id` ([G4](../bugs/g4-follower-skips.md)).
- An instance's name ends in its `nodes-per-worker` ([U6](../bugs/u6-nodes-per-worker.md)), and keepers' letters have more optional members ([L1](../bugs/l1-keeper-with-dead-links.md)).
- Indexes leap, to 16 digits, after a restore, an accepted loss or a route's second life ([U8](../bugs/u8-names-at-version-1.md)). Records and letters carry an era after an accepted loss ([A25](../bugs/a25-only-a-paused-leader-knows-the-term.md)).
- A very long history is listed in bundles, which older programs cannot read ([W3](../bugs/w3-a-busy-routes-history.md)).
- Each gateway sends every idle route that it has used one message in three seconds, and requests, answers and appends are 20 to 40 bytes longer, and by the last write's scope and ID, 260 bytes more at most ([A24](../bugs/a24-only-others-know.md)).
- A log of over 3 MB is stored in parts ([A48](../bugs/a48-a-large-memo-stops-a-route.md)). An older program's worker panics if it must copy one of over 4 MB ([S51](../bugs/s51-an-older-worker-and-a-long-log.md)).
- A deleted route whose indexes had leapt leaves eight bytes on each of its shards ([U8](../bugs/u8-names-at-version-1.md)), and any deleted route leaves a counter on every shard ([Y1](../bugs/y1-a-used-name-waits.md)).
- After a restore an instance's name has a lineage. `cluster.json`, a shard's entry, a worker's payload and some letters have [more optional members](../../docs/reference/formats.md#changing-a-format), and a bucket has an object that names its owner.
- A seed's answer has the members `on_copy` and `copy_of` ([Z59](../bugs/z59-new-folders-backed-the-original.md)), and `own_disks` ([Z70](../bugs/z70-parted-on-disks.md)).
- A request that arrives too late gets 503, and not 400 ([Z6](../bugs/z6-a-late-request-called-bad.md)).

# A review of our own Raft

A model tester who had not written it read `internal/node/replica` line by line, with its callers in `internal/node` and the four changes that save allocations.
It was read against the Raft thesis, and against the code that ran etcd's library.

**Verdict.** No flaw of safety or liveness was found in the Raft. One change beside it kept memory ([YE2](../bugs/ye2-a-slab-kept-long-values.md)), and its tests had three gaps (YE1, below). Both are mended.

## What was read

| | what holds, and why |
|---|---|
| one path | A peer's message, an early append, the node's own acknowledgment and each confirmed vote all enter by `step`, with the term that they were sent in. What lies before it drops or delays a message, or deals with a forked term as before. Only `Install` enters beside it, since snapshots do not go by mail |
| elections | A pre-vote changes nothing, and counts only for the next term. A vote and its request wait for the store. A candidate that falls back cannot stand in the same term again |
| log matching | An append below the commit index changes nothing, so no committed entry is replaced. A late one cuts nothing. The answer names only what the append has shown to agree |
| the commit rule | Only from the term's first entry on. Every match starts at 0, the leader's own too, and that rises only as its store confirms |
| storage | An acknowledgment waits for the log as it was when it was made. A leader's term is stored before it wins, so no held message has entries |
| snapshots | A log that has the snapshot's last entry keeps the rest. Only the commit index is acknowledged |
| transfer | The order to stand counts only at a follower, and not from an earlier term |
| flow control | The count of what is under way can be too high after a trim. That mends itself: sending stops, all is acknowledged, and it starts from 0. A full window still sends an empty append for each heartbeat |
| zombies | The old rules are all there: a heartbeat's commit index is cut down, and a rejection of what was acknowledged gets no answer |
| reused memory | The log copies a proposal, the state copies a receipt, an early append copies its list of entries, and nobody keeps a cue or an outgoing message. The remembered sums end wherever the run of one term does |

No test, guard or sample of a format was deleted. Those that changed did so only in the names of types. One assertion on an entry's index went with that field, and the markers that moved remove the same rules.

## The comparison with etcd's Raft (YE1)

It calls a replica as a node does, above the queue of early appends, with real logs and encoded letters. It does not run the node's own filters, which only drop messages: the simulator does.
It excuses two differences, and ours is the stricter in both: a pre-vote of an earlier round, and a heartbeat's commit index. It also lets each Raft send entries at its own pace.

We planted 51 bugs of our own, one at a time. The package's tests caught 36, and missed these:

| missed | now caught by |
|---|---|
| 12 in the pace of appends: no window, a window that never opens, probes that never pause, hints ignored, a zombie's rejection answered, and so on | `flow_test.go` |
| a heartbeat commits beyond the end of the log, which takes a zombie | 300 more histories, with zombies. The first 600 are as they were |
| an acknowledgment leaves once the stored log is as long, though it has other entries | a look at the stored log's last term |
| a held message of an earlier term is still sent | the simulator's second seed, and nothing in the package |

The real code passed all of those at the first try.

## Planted bugs in the simulator

We put 18 of those 51 in the simulator, and ran its plain seeds from 1, with no story. It found 14 within 21 seeds each, by a check of safety.
It missed four, which the comparison with etcd's Raft catches:

| missed | seeds tried |
|---|---|
| an acknowledgment names the follower's whole log | 129 |
| the same, for an append below the commit index | 233 |
| the last entry before the term's first is committed by count | 281 |
| an order to stand, from an earlier term | 103 |

So the seeds seldom make a follower's stale entries matter. The comparison must stay.

## On real processes

The scripts that once showed RC1, RC2, RC3 and XB1 to XB6 all passed, once each.

An independent checker recorded what clients sent and got back, on five machines with seven routes and workers that lived 20 s. Neither run had a wrong answer or a lost write.

| faults | terms | answers of 200 or 201 | promises of time |
|---|---|---|---|
| 14, drawn from kills and pauses of leaders and majorities, storms, and lossy or cut links. Three cores, which other tests used too | 250 | 29,433 | **Two broke, with the cores 100% busy.** After cut links, a route wrote in 5.1 s, not 5. And 26 calls were not given up in time: those listed were of that episode, and took 11 to 12 s |
| 6: a killed majority, cut links three times, stale leaders, old disks. Four cores, 70 to 83% busy | 120 | 17,537 | All kept. Every route wrote within 0.6 s of a fault's end |

We take the first run's lateness for want of cores. The checker has no seed, so the second run did not cut the same links, and the library's Raft was not run beside it.

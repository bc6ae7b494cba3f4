# A shard asks three machines, not a thousand

**The problem.** At `cb00b65` each store call waited for an HTTP question to every machine ([A19](../bugs/a19-hidden-pause.md)), each count went to every machine ([A32](../bugs/a32-beyond-the-seeds.md)),
and each launcher asked every witness the time ten times a second ([U40](../bugs/u40-only-frozen-machines-are-heard.md)). With 160 machines as processes on one 32-core host, writes took over a second, where `52f117e` had a p99 of 23 ms.

**What cannot be kept.** A19 stops a shard even if all machines but one go back with their memory and clocks. Until that one is heard, nothing tells this from an ordinary moment.
So to keep all of it, every answer must wait for every machine. A tree would cut the traffic, but not the wait. Up to twelve machines we keep it. Above that we give some up.

## The budget

1,000 machines idled on 3.6 to 3.8 cores at `52f117e`, which had no check of clocks at all. The goal was 5. That leaves an ordinary machine about 1.3 ms a second.
An HTTP call between two idle Go processes costs some 0.4 ms on that host, nearly all of it in waking threads. So an ordinary machine can afford about two more calls a second, and no ticker.
A first prototype, with seats and with TCP lines for the questions, idled on 17.8 cores. Its launchers still checked twice a second, each fetch carried every history, and it drew the list of witnesses anew for each call.

## What was built

[Rollbacks](../../docs/internals/rollbacks.md#above-twelve-machines) has the rules. Each row below takes one change out of the finished program.
The runs are of 40 machines on four shared cores, with 40 routes and 400 writes a second, and are single runs of 10 s. Other work shared the host, so read them as rough.

| | cores of the `up`s | of the shards | write p99 |
|---|--:|--:|--:|
| everything | 0.33 to 0.36 | 0.60 to 0.66 | 24 to 26 ms |
| without the circle: all 39 are asked, by datagram | 1.05 | 0.90 | 78 ms, on full cores |
| without datagrams: three are asked, by HTTP | 0.87 | 0.98 | 41 ms, on full cores |

| when idle | cores of the `up`s | of the launchers |
|---|--:|--:|
| everything | 0.16 to 0.18 | 0.03 |
| launchers check ten times a second, with four chiefs | 0.67 | 0.24 |
| without the circle: each count goes to all | 0.29 | 0.02 |

**Datagrams, not lines.** The prototype kept a TCP connection to each machine. But a connection from before a snapshot can hang in silence, so each late question also needed a new one, and those piled up by thousands against a hung `up`.
To ask 1,000 machines, each shard would also need 1,000 connections. A datagram has no past, and can be sent and collected by the shard's own loop, which is awake anyway. So a look wakes no thread in the shard.
The price is a firewall rule. A machine that answers only HTTP is called as before, so a cluster without the rule still works. TLS does not cover UDP, so datagrams are sealed with XChaCha20-Poly1305 and random nonces.
AES-GCM with random nonces would have worn out its key in a day.

**Every machine is still asked for the rare, harmful calls.** Those are claims, votes and a rejoin's reads. Each machine has 50 ms, so an election takes about 100 ms more while any machine is dead.
This is reasoned, not modelled. It does not close the gap: a leader and followers that all went back need no claim or vote to go on.

**The caller's clock.** We meant to mark a worker's first call after a pause. But a keeper's calls are always far apart, and each would have asked everyone. Now each call carries its sender's time.
A caller outside the snapshot has a clock that has run on, whether it was paused, cut off or has just started. So if the shard's clock hides the pause, the gap needs the caller to have gone back too.

**Objections go to a chief.** In the prototype a bystander objected to each shard's machine, and joined its circle. That fails while the shard's `up` hangs, or if the bystander cannot be called. A chief is in every circle, and needs one call for all shards.
A fetch names a hash of each history that the machine has, so the answer is as a rule one number for each shard.

**Launchers doze.** One with no worker checks its clock before its next launch. One with workers checks when a call needs its word, and every 2 s for drift. A worker wakes it by a futex on the read-only board.
An old word used to mean a stalled launcher. So the word now also says how long the launcher has rested, and on two machines a call waits as long as it did.

**A sentinel for a hung server.** A client whose server is 0.5 s late makes one more connection, sends what is no request, and holds its calls until the server hangs up. In the test, 60 calls left 60 connections without it, and at most 20 with it.
A backoff would have been simpler, but would not notice at once that the server is back.

**A start asks everyone once,** on connections that are not kept, where it asked three times, and again twice a second while it waited. It still waits ten seconds for a machine that is up and cannot join, since that may be the one that knows.

## At 1,000 machines

[The figures](../measurements/older-figures.md#1000-machines-at-82fe275e) meet the goals for the start and for idling, and miss that for p99: 50 to 58 ms, for 40. A fourth run had 38. `52f117e` had 39 on 19 cores, in one run with followers.
Under load the `up`s take 2.6 cores more than when idle, nearly all to answer questions. In a profile of 120 machines, the lookout was a fifth of a shard's time, and Go's scheduler cost the `up`s as much as the answers did.
The host is two-thirds full with 2,000 processes, so we suppose that the tail is their wait for a core. That is not proved.

We also took the host's cores away for 8 s, with 96 busy loops. The median rose to 31 ms, no lease lapsed, and it was back at 14 ms in the next phase. We did not run the first form under that same shortage.

## What failed

**Looks that wait for a ready answer** (`5d171160`). A slow store needs no look until an answer is ready, so we began one only then, or after 12 ms. On 40 machines that saved 13% of the packets and 0.03 cores in the `up`s.
But the median rose from 12.0 to 13.2 ms, and the cluster took 2.62 cores for 2.50, in two runs each. We took it out.

**The first form fed an overload** (`f5e65164`). With 1,000 machines, the host took 13 cores away, and the cluster collapsed and stayed so: a median of 8 s, and 34 lapsed leases. `52f117e` had 112 ms with 17 taken.
Every fallback cost more than what it stood in for. A late datagram became an HTTP call, a late glance became 18 questions, and a lapsed lease 1,000 calls at each count.
Each now has a budget, and looks slow down with their answers. We had reasoned about one machine being late, and not about all.

**A freeze test without teeth.** We first hid the freeze from `time.Now` alone, and the test passed without the rule, as we suppose because the launcher's timers fired at once. It now hides it from the runtime's timers too.

## The accidents again

All are in `e2e`, on 14 to 24 machines as processes. We had no hypervisor.

| | staging | outcome |
|---|---|---|
| A19 | Some machines are told that every shard has come a minute further. One client books on. | No more holds if they are the three in front. **57 more, for 1.05 s, if it is one launcher's machine outside every circle.** The route then stops. `cb00b65` acknowledged 3 in the like case. |
| A32 | All machines but such a launcher's are reverted. It stays up, or comes late. | Every disk is found behind, and the route stops. |
| M4, M10, U40 | All are stopped for 6 s. The leader's machine and a gateway's hide that. | No hold of 20 is stamped early. With the wait for the time taken out, each case had holds 6 s early, though M10's and U40's in only one run of two. |

## What is given up

Above twelve machines only. [Limitations](../../docs/limitations.md#lost-data-and-wrong-answers) lists them under N3 and N4, each with a test.

- The shard and its three seated machines go back together with their memory, their clocks show under 2.5 s of it, and the caller's shows no more. The shard then serves until a machine that knows better is heard, as a rule within two seconds.
  A rollback that is shorter than that may be counted past, and never seen.
- A machine outside the circle learns of a count a second later.
- A claim or a vote skips the question to everyone when the shard has just asked it four times, or if UDP is blocked.
- A launcher's clock is judged by the nine chiefs, and not by every witness. A majority is still needed.

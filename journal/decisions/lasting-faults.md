# Faults that stay

## The problem

The simulator demanded progress only after every fault had ended. So a route could pass by waiting, and an outside
review found two ways in which one dead link stopped a route for five minutes, until a worker's life ran out.

## What is demanded

Half the seeds now end with an act in which faults do not heal ([linger.go](../../internal/verify/sim/linger.go)). It comes after
the audit, so the acts before it are as strict as they were. Shards die, fill up, slow down, lose links or keep restarting.
Workers' machines lose their shards, their mail, or some of each. One keeper of three loses its shards, its launchers or its mail, and one gateway
of two its mail, which excuses only that gateway's calls. Calls go on for 5 to 15 s, and in some runs they are all reads,
because a write's commit would prove them. In some a leader dies or shards restart on top.

No call may wait 5 s while its route is *owed* an answer. It is owed one if a majority of its records are trusted and on healthy
shards, or if all its shards are healthy. A machine that loses some of its mail counts against that majority, since its keeper may see
nothing wrong. One machine more may be broken in a way that a keeper can see, and its worker must be moved in the same 5 s.
Two such machines beyond the minority are not demanded: the first move can land on the second, and each costs 2 to 3 s.

Before any fix, at least 26 of the first 1,115 seeds failed.

## What it found

Waits are the longest of 20 seeds of `go test ./internal/verify/sim -run FaultsThatStay -v`, in simulated time.

| fault | why the route stopped | now | wait |
|---|---|---|--:|
| a leader cannot reach three peers' shards | reads are proved by a majority's stored terms | a read that is unproved after 200 ms gets an entry | 0.4 s |
| a worker cannot reach its own, healthy shard | the keeper took the shard to be down | the worker is moved | 2.7 s |
| an idle leader's shard dies | its newest tables were only there, and with nothing to write it never stalled | it hands over when the shard is out of reach | in the seeds |
| a leader reaches two followers, and the shard of one is dead | it heard a majority, so it stayed, and the healthy follower stayed loyal | it resigns if it cannot commit and a rival might | 2.3 s |
| a candidate hears nobody | each pre-vote that it was given put off the giver's own campaign | a candidate is backed once | under 1.5 s |
| a machine has a launcher but no mail | with its workers given up it had the least load, so it got each replacement | a slot avoids the machine where it was last unheard | 2.9 s |
| a gateway reaches the followers but not the leader | nothing was wrong with the leader | a follower relays the calls | 0.9 s |

## Who is to blame for a dead link

A shard serves hundreds of workers. Moving them all whenever it fails would be a storm of our own making.

| option | |
|---|---|
| move a worker whose writes fail, if the keeper can read the shard | Not built. A full disk and a throttled table pass that test. |
| move it if other workers reach the shard | Not built. In a small cluster no other worker uses that shard. |
| **both make the same smallest read** | The worker's must fail, not merely be late, since a late one may be waiting for bandwidth. The keeper's must have been answered from the start of the silence, or for the 3 s that a worker needs to reconnect. |

Three things were wrong at first. The wait before a probe followed the link's latency, and one slow call then hid a dead link for 3 s; it
is fixed at 300 ms. One probe lost in an outage of half a second condemned a link that had come back; a second is now sent before the first
fails. And a machine that had lost a launch ranked below one that the crew already used, which put two nodes on one sick machine.

If only the keeper reaches a shard, no move helps. The wait between them then doubles, up to two minutes. At first it doubled after moves that had helped
too, and a later dead link waited behind them; now a successor's claim ends it.

With real processes (the rig is described below), two of five shards were cut off for 20 s, and one of seven launchers' machines from the other three. At `bd4673a`
over half the writes waited for the whole 20 s. Now 13 workers were found cut off, and the longest gap was 2.0 s.

## The courier's storm

A term can fall, when a group comes back from a backup. So a courier whose calls were stuck believed any lower term, and sent every waiting call to
its leader. A zombie in the new leader's slot named the old leader, whose successor named the new one: 50 bookings were mailed 36,000 times in 2 s.
Allowing one fall in 400 ms would have bounded that, but would still send all calls to the wrong node half the time. Now only the oldest call tries
the other leader, and only an answer brings the term down. The same 50 are mailed under 500 times.

## The gaps after a partition

In the [run on 156 machines](../measurements/runs-on-many-machines.md), gaps of up to 3.6 s went on for 9 s after a one-way partition had healed, while a few links
were still dead. The simulator has no mailbox servers, so we used real processes: 17 `mayfly up` on loopback addresses in one network namespace,
with nftables dropping packets between them. That was 5 shards, 3 mailbox servers, 7 launchers, 2 keepers and a gateway, with 18 routes and
300 writes a second, on a 32-core VM that other work kept at a load of 30 to 40. One machine each of shards, mailboxes, launchers and keepers was cut off
one way for 21 s.

| after the healing | gaps over 1 s after it, at `bd4673a` | now |
|---|---|---|
| no dead link (four runs, with either direction and more machines) | none, but for routes that the partition had stopped, which wrote again within 2 s | none (one run) |
| the gateway cannot reach one mailbox server (two runs each) | **2.3 to 6.0 s, ending up to 14 s after; 1.1 to 6.1 s, up to 7 s after** | none |
| and a launcher's machine cannot reach another | 6.2 s, and 18.3 s, which was until the links were mended | none (two runs) |

The cause is the [detour](mailboxes.md). A process that is still reconnecting to a lane's primary asks the others to use the secondary. They did so for 3 s,
and those who heard from them for 3 s more, and they used only the secondary. Whoever had a dead link to that server heard nothing meanwhile, although its
primary was fine. The gaps stopped when the last process had reconnected, with the link still dead, which is what the large run showed. We cannot prove that
it was the same cause, since that run kept no record of which links were dead.

A detour for another's sake now takes both servers. That alone would have made one case worse. A leader without the secondary used to go deaf and be
replaced; now it stays, out of reach of a gateway that has only the secondary. Hence the relay.

## The soak

`go run ./internal/verify/sim/soak -for 10m` at `dcb65a8`, on 6 cores of a busy 32-core VM: 45,988 fresh seeds, and none failed. Of 304,000 calls made with faults in place,
77 waited 3 to 4 s and 11 waited longer. Each of the four fresh soaks before it, of 13,000 to 33,000 seeds, had one miss, each with a cause of its own
([bugs.md](bugs.md)). Soaks of millions then [found more](soak.md).

## Left as it is

- Two workers with no mailbox server in common cannot talk, and cost their route one node. One is moved only if the route [has none to spare](../bugs/m5-no-mailbox-server-in-common.md).
- A partition that cuts off three launchers' machines and a keeper together stopped some routes for 4.9 s, before and after these changes.

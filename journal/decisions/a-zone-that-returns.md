# A zone that returns

On 66 real machines, [a zone's cut and its return](../bugs/bj2-a-zones-return-stopped-routes.md) each stopped some routes for over 6 s. The keepers' logs were full of covers, so those were suspected first. They were the least of it.

## How it was traced

[A patch](../measurements/zone-trace.patch) has the scripts, and a line of output at each step of an election. There were 18 machines in three zones, each a network namespace, with nft for the cuts.
That kernel has no netem, so the delays were Mayfly's own: `--store-latency 40ms,200ms --mailbox-latency 2ms,10ms`. Two crews of 333 routes took 2,000 writes a second.
All ran on five cores of a busy 32-core AMD EPYC VM, so it is shorter of cores than the real cluster was. Every answer was checked, and the runs in which a zone left were invalid, since the generator stalled.

| the longest wait of a write, s | before | after |
|---|---|---|
| a zone loses power | 1.2, 2.4 | 1.0, 2.8 |
| it returns after 25 s | 3.1, 4.8 | under 0.7, 0.9 |
| no fault, in two stretches | 1.0, 1.0 | under 0.7 |

The 2.8 s was one route, whose handover went to a node with a dead shard. That was fixed next.

That run of the new code was lucky in its neighbours. These two pairs ran in turn, old, new, new and old, with all the fixes. Each is the longest gap of a route, in s, and the faults were 25 s apart.

| | before | after |
|---|---|---|
| a zone loses power | 1.8, 1.6 | 2.1, 2.1 |
| it returns | 2.4, 2.4 | 2.0, 1.8 |
| another is cut off | 4.9, 2.7 | 2.0, **3.7** |
| it returns | 3.2, 2.1 | 2.8, 1.0 |
| the first loses power again | 3.9, 5.0 | 2.2, 2.6 |
| it returns | 6.3, 5.8 | 2.5, **4.2** |
| covers logged | 48, 64 | 0, 1 |

**So the goal of 3 s is missed in two faults of twelve, and was in six.** The first loss was slower in both runs, which may be noise. The changes were not timed apart.
Storms on one crew and one machine did not change: gaps of 52 to 207 ms before, and 121 to 284 after, in eight each. The full peak was not run.

## Options

| option | why not |
|---|---|
| A rejoin that raises no term, if its shard has a streak | It would remove the elections, and needs a new safety argument. |
| A turn that ends with the rejoin, twelve at a time | It was built first. The election outlasts the rejoin, so 150 routes a second still changed leaders. Returns took 3.1 and 2.0 s, though other tests shared the cores. |
| A fixed pace, as handovers have | It would be slow on a quick cluster, and too quick for a starved one. |
| Ask for votes while the candidate's own is being stored | It saves a store call of three. But a zombie could then gather votes for its successor, with a longer log than that has. |
| Announce every candidacy at once | On starved cores the letters seemed to lengthen a recovery, from 3.9 to 4.1 s. It now waits for half a round trip, and 160 seeds take 4.0 s before and after. |
| Longer election timeouts for all | Each lost letter would cost that much more in a small cluster. |

## What stands in the way

- **A second zone's loss, before the workers have gone home from the first,** takes a majority of a crew. Its routes then wait 1.5 s for the keeper's verdict, 0.3 for counters that do not come, and about one for a start and an election.
- **A record that has moved to another zone than its worker's** is lost with either. Two such moves in a route can likewise cost it a majority.
- **A planned replacement at the moment of a return** made the 4.2 s. The successor claimed before its predecessor had handed over, in a bare majority. Probably a keeper that had just started, and so took every route for down, told it not to wait.
- **A leader whose shard takes over 100 ms still stands last,** though in a bare majority only it can win. That cost up to 0.7 s.
- **A call that outlasts two leaders is set aside as a suspect,** even if both were only deposed. That added 0.4 to 0.9 s.
- **A keeper may still blame a worker's links just after a return,** as one did twice on real machines. That is not traced.
- **Two shards that return a moment apart** may cost a route two elections, if the second rejoin reads after the first has raised the term.

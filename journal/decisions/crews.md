# Crews that are stored, and workers that take routes on

## The problem

Shared workers were much cheaper, and the only way to carry the peak, but they could not be the default.

- A worker's nodes were fixed at its launch. So a new route replaced all five workers of its crew. With 600 routes on four cores, ten new routes caused 4,400 elections, and old routes waited for up to 5.8 s.
- A route's crew was its number divided by `--nodes-per-worker`. Numbers are never reused, so neither was a deleted route's place. A machine with room for 40 routes refused one when it had four.
- Every machine and client had to agree on that divisor, since it decided each mailbox's name. It was in the cluster's card, in the seeds' answers, and [in the instance's name](../bugs/u6-nodes-per-worker.md).

## Taking a route on

The keeper reads the new node's counter, and mails the running worker an offer with a fixed bid. The node then claims and loads like any other, so the fence needed no change.
The same ten routes now cause ten elections and no launch. While the last two were added, the old routes' longest wait was 19 ms. That run had [frames](frames.md) too.

| choice | taken | rejected, by reasoning |
|---|---|---|
| who learns of a route | the keeper offers it | Workers watch the catalog. Each would need a courier, and would choose its own bid, so a zombie could evict its successor |
| which nodes are offered | only those that the worker has never had | Any that it lacks, which would mend a lost bid cheaply. But a node also leaves on purpose: for a successor, for room, or for a bad clock |
| whether a slot lacks an offered node | not until the offer is declined, or 1.8 s old | At once. A slot that lacks a node plans no retirement, so a steady stream of new routes would have let its worker run out of time |
| a route that comes while a launch's counters are read | left out of the orders, and offered afterwards | Read them all again, as before. The same stream could put off a launch for ever |
| giving a route up | on each report, for as long as the worker lists it | One letter. A lost one would leave the old workers in places that the new ones wait for |

**A launch did more than start a process.** Reading the launcher and Lambda's path showed four checks that a letter would have bypassed. A launcher starts nothing between a leap of its clock and a verdict, because a node that starts later cannot see the leap.
A function goes directly to a table only if most of its group's shards serve that. A worker knows only the shards that existed at its launch. And a new state machine needs a newly started program.
The worker declines in each case, and is replaced as before. Each has a guard.

The simulator moves routes in one seed of five. In 2,780 such seeds, with 7,750 moves, no check failed. Two of 4,500 earlier seeds were late, by the simulator's own fault: it paused the gateways through which its keepers read the catalog.
It now first gives the keepers five seconds to hear of the last move.

## Who chooses the crew

What the catalog's machine does is a format, so any policy in it is frozen. A client that plans each creation would avoid that, but two creators would then need a compare-and-set,
and concurrent calls would go one at a time. Without one, a hundred of them would all open the same crew on the same shards.

So the machine has one small rule: the smallest crew with room, or a new one while there are fewer than the command asks for. The client works out that number from the stored packing, and plans every move.
A move's plan ignores the present crews, so the keepers' machines, which all start at once, make the same one. Each route carries a count of its moves, which orders what keepers, workers and couriers have heard.

A stored catalog's entries have no crew, and the first start moves them like any others. Keeping the old arithmetic as a fallback would have kept the divisor in every client.
A `cb00b65` cluster of 2,000 routes at 667 a worker was ready 3.9 s after the upgrade, and 4.2 s after a plain restart. It had the same three crews. Going to 100 a worker took 5.2 s, and back 4.0 s. Each is one run on four cores.

**Moves are not paced.** On one machine they come only at a start, when nothing serves yet. On several they are spread over the machines anyway. That is reasoned, and only four routes have been moved under load on real processes.
Deletions move nothing: half-empty crews fill again, and merging them would cost elections that nobody asked for.

**For later work.** A route that sleeps could be an entry with crew 0, which keepers already leave alone and workers give up. [It was done otherwise](sleep.md).
A record's move can raise the same count, since to a keeper it is a group that leaves and comes back. A worker declines other shards than its own, so move a crew's records together.

## The default

At 10,000 writes a second each further crew cost about a core, and a worker uses one. So the default is as many workers as there are cores for, with 10 to 667 routes in a crew.
Machines in a cluster file go by their launchers and not their cores: each knows only its own, and keepers of different sizes would have repacked the cluster at each restart.
The peak got three crews, as it had by hand. [It now gets four](the-peak.md), of 500 routes.
Ten routes is the least because 2,000 routes then give each of 1,000 machines a worker.

**A wrong guess** was that a route's number had no other use. It chooses which node stands first. Routes now go round the crews, so with five crews one worker of each would have led all its routes. `Group.Ordinal` mixes the number.
A plain multiplicative hash still gave one worker 47 of 100 at 102 crews.

## Kills and replacements

These runs are from before frames, at `2acfbeb2`: 32 cores, 2,000 routes in three crews, 25,000 writes/s.

| | write p99, ms | cores |
|---|---|---|
| no replacement | 40 | 15.8 |
| lives of one minute | 46, and 84 in an invalid run in which the host took 1.9 cores | 18.2, 19.0 |

In twelve kills of 30% of the workers, the longest wait of a route was 0.4 to 0.9 s five times, and 1.4 to 2.2 s seven times. The generator fell behind in all three runs.
Timelines of one crew on four cores showed two causes.

**Leaders gather.** The survivors win the elections, and the new workers lead nothing. After three kills one worker led 514 of 667 routes. A worker with over a third of its crew's work now passes some on.
A lower limit would add elections to every planned replacement, which leaves four workers with a quarter each.
At 2,500 writes/s, three kills of two workers left the busiest with 417 routes, against 540 before. It stopped there because that little work takes only a fifth of a core. The rule has not been run at the peak.

**A lost majority waits for the logs.** A new worker reads up to 48 MB, which takes 0.6 s at 75 MB/s, after a cold start of 0.2 to 0.4 s. It asked for all at once, so the votes of the nodes that were ready queued behind the rest.
The table has the longest wait after three of a crew's five workers were killed. Real runs had 667 routes and 1,500 writes/s, on four cores of a busy machine. The simulator had a tenth of the bandwidth and of the logs.

| starting the nodes | real, s | simulated median; longest, s |
|---|---|---|
| all at once | 2.0 to 2.9, in six kills | 0.90 to 0.98; 1.03 to 1.06 |
| 64 every 8 ms, each worker from another place in the list | 1.7 to 2.7, in four | 0.88 to 1.03; 0.99 to 1.16 |
| likewise, with at most 48 reading (`5a309c9f`) | 1.5 to 2.1, in four | 0.48 to 0.53; 1.03 to 1.06 |
| **likewise, at the pace of the bandwidth** | 1.3 to 2.3, in six | 0.64 to 0.90; 1.01 to 1.52† |

† Here the survivors' bandwidth was cut too, so it does not compare.

The last two are within the noise of each other. The pace won because a window takes fourteen rounds whatever the logs' size, which on a slow store adds over a second.
**The goal of 1 s is missed whenever a crew loses its majority,** which a kill of 30% does to one crew in six. What is left is the cold start, about half of the logs, and an election.
To do better, a node would have to vote and append from its record's head, before it has read its log.

## The keeper among 1,000 launchers

One overdue worker had its keeper list every launcher, once a second. It now asks 16, and 16 more for each that fails. So one fault costs the same in any cluster, and an outage of more than a sixteenth of them spreads until all have been asked.
Launchers that have failed are asked again on a like budget, and each that answers has more asked.
In the keeper's test, one silent worker among 1,000 launchers costs at most 48 listings in five seconds.

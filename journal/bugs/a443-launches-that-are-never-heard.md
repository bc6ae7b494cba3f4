# A443. A keeper finds machines without mail one launch at a time

**Showed.** In the simulator's seed 2427627213106157 at `ddfe0843`. One disk of a three-node route was full, and another node's machine lost its mail. So did the route's keeper.
The next keeper launched that node's successor on the same machine, twice. Each launch took 1.5 s to give up.

**Found by** a soak.

**Cause.** A keeper learns that a machine has no mail only by missing a worker there. This one had just taken the crew over, and so blamed nobody for the first silence.
An unheard launch then counts for just one point against its host, and the other hosts had two or three already.

**Those points were the simulator's doing.** In a seed with no catalog it drops the launches of the catalog's workers, so keepers go on blaming every host in turn. With those points cleared, the seed's write took 2.0 s.
Launches that are really lost would count the same.

The waits add up without any such points if several machines have no mail. In the story, two shards of five are dead, and a voter's machine loses its mail. So do the next ones that the keeper tries, unless they have another voter.

| further machines without mail | a write's wait in 100 seeds, s | late | in a trial without those points | late |
|--:|---|--:|---|--:|
| 1 | 1.3 to 4.2 | 0 | 2.5 to 3.3 | 0 |
| 2 | 1.3 to 5.4 | 5 | 3.8 to 4.5 | 0 |
| 3 | 1.3 to 6.2 | 56 | 5.0 to 5.8 | 97 |

A story with one such machine and a change of keeper, as in the seed, took at most 3.0 s, and was not kept.

**Fix.** After one unheard launch, a crew that is down [goes where mail is known to come from](../../internal/keeper/fleet.go): to a machine of one of its voters, or failing that of any worker that is heard. This outranks the hosts' points.

Two earlier forms failed:

- With any heard worker as proof, one seed took 5.6 s. That machine lost its mail just after its last report. A voter's machine adds no such risk to a bare majority, which needs it anyway.
- If the keeper's own machine counted, two keepers on the sides of a partition took the route from each other: up to 36 elections, where `sim.TestTheKeepersOfTwoMachinesDoNotEvictEachOthersWorkersForEver` allows 20.

We did not build two launches at once with the same bids. A worker without mail still reaches its shard, so it may win.

**Cost.** Two of a crew's workers may share a machine until one retires. If no worker is heard on any other machine, the keeper still tries them in turn.

**Test.** `sim.TestAWorkerIsReplacedInTimeAmongMachinesWithoutMail`.

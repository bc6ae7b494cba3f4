# A131. On a slow network, a rejoin beside a worker without mail takes over five seconds (open)

**Showed.** In the simulator's seed 1065705056281660 at `bfae9ca`, and also with L72's fix taken out. A route of three nodes had one record empty and two shards just restarted.
Then one worker's machine lost all its mail, and every host sent 60 ms late. A leader came after 4.9 s, too late to answer.

In a story with five nodes, four shards restart as one of their workers loses its mail. Each row is of ten seeds, and of ten more in which that worker's record comes back empty.

| every host is late by | a write is answered after |
|---|---|
| nothing | 0.3 to 1.6 s |
| 60 ms | 2.6 to 5.0 s |
| 100 ms | 4.1 to 6.5 s, 15 of 20 late |

**Found by** the simulator.

**Cause.** In the seed, the waits came in a row. The keeper gave the worker up after 1.7 s, and its successor began to rejoin 0.6 s later. That took 2 s, in which the term was raised twice.
Another worker retired meanwhile, and the election took 0.6 s more.

In one late run of the story, the rejoins waited for the unheard worker's record, since they need all five. That worker claimed again with the very bid that its successor had been given, so the successor lost, and the next came 1.3 s later.
A candidate twice gave way to a rival just before its own pre-votes arrived, since it allows for the average round trip, which had yet to catch up. And the late successor's rejoin raised the term in the middle of the election.

**Fix.** None. We tried a change for each wait, in 100 seeds of the story, with every host 100 ms late:

| trial | median | longest | late |
|---|--:|--:|--:|
| none | 5.6 s | 7.4 s | 71 |
| a candidate allows for the latest round trip | 5.1 s | 7.2 s | 54 |
| a rejoin leaves a trusted majority 1.5 s before it raises the term | 5.4 s | 7.9 s | 70 |
| a rejoin reads suspect records again within 0.1 s | 5.2 s | 6.9 s | 60 |
| the keeper calls no roll after a successor has lost its bid | 5.4 s | 7.4 s | 68 |
| all four, and the latest round trip in an election's other waits | 4.9 s | 7.5 s | 39 |

None is enough, since even the best seed takes 3.9 s, at 0.2 s for each store call and each round of mail in a row. The third happens to pass the test's five seeds, but brings back the reads that [O6](o6-surveys-and-searches.md) took out.
The others change every election or replacement, and would leave the bug open. So none was kept.

[One deadline for each crew](../decisions/one-deadline.md) did not help either: 93 of 100 were late, against 96 just before it.

**Cost.** None.

**Beside a real catalog** no worker need be cut off. A route rejoins only once the catalog has, which took 3.4 s in seed 2114 of `soak -strain`. As a story, the first seed is late at 60 ms, and none of twenty at 30 ms.

**Tests.** `sim.TestARejoinBesideAnUnheardWorkerIsQuickOnASlowNetwork` and `sim.TestARouteRejoinsAfterTheCatalogInTimeOnASlowNetwork` are expected to fail.

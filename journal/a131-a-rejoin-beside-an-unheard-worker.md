# A131. On a slow network, a rejoin beside a worker without mail takes over five seconds (open)

**Showed.** In the simulator's seed 1065705056281660 at `bfae9ca`, and also with L72's fix taken out. A route of three nodes had one record empty and two shards just restarted.
Then one worker's machine lost all its mail, and every host sent 60 ms late. A leader came after 4.9 s, too late to answer.

In a story with five nodes, four shards restart as one of their workers loses its mail. Each row is of ten seeds, and of ten more in which that worker's record comes back empty.

| every host is late by | a write is answered after |
|---|---|
| nothing | 0.3 to 1.6 s |
| 60 ms | 2.6 to 5.0 s |
| 100 ms | 4.1 to 6.5 s, 15 of 20 late |

**Cause.** In the seed, the waits came in a row. The keeper gave the worker up after 1.7 s, and its successor began to rejoin 0.6 s later. That took 2 s, in which the term was raised twice.
Another worker retired meanwhile, and the election took 0.6 s more. We have not traced the story, so it may have other waits.

**Fix.** None yet, and none has been built.

**Cost.** None.

**Test.** `sim.TestARejoinBesideAnUnheardWorkerIsQuickOnASlowNetwork` is expected to fail.

# P2. A keeper that had been cut off put all five workers of its routes on its own machine

**Showed.** On five machines, after a cut of five seconds. When that machine then lost its shards, a route decided no write for 7.7 s.

**Found by** the first search of `52f117e`.

**Cause.** Before it found that it was the one that was cut off, the keeper blamed every other host, and it kept those scores. Back in touch, it also
blamed hosts for not having reached its own machine's shard during the cut.

**Fix.** A keeper that stands back forgets the scores. And its own probes of a shard count against a worker only for the time in which it has been
hearing that worker ([relocate.go](../../internal/keeper/relocate.go)).

**Cost.** After a gap in its reports, a worker with a dead link is moved up to three seconds later.

**Test.** `keeper.TestAKeeperThatWasCutOffSpreadsItsWorkersAsBefore`, `keeper.TestAKeeperThatWasCutOffBlamesNoHostForItsOwnShard`.

# A19. A machine whose memory and clocks went back kept its lease for a second

**Fixed for one machine. Open for several that go back together.**

**Showed.** By reading, and in a test. It is resumed from a snapshot of its memory, and its clocks hide the pause. Its shard answered with old records until its next count was refused, up to a second later.
To do harm, two other records of a route must lack the same writes, and those that have them must be out of the route's reach within that second.

**Cause.** A lease was measured by the machine's own clocks alone.

**Fix.** An answer must depend on a word from outside that was asked for after the call came. But that word need not come from one who knows better: the pause shows on *any* other machine's clock.
So each answer waits until the shard has read one, and has found that it has kept pace with its own since before the last count was noted. The calls of 2 ms share a reading, which is taken while the store works.
Up to four clocks stand in for each other, 10 ms apart, those of machines without shards first. If those [have been slow](a54-a-clock-within-the-snapshot.md), the last is of one with shards. If one has leapt by over 250 ms, or none answers, the calls wait until the last count has been noted again, which any machine that
knows better refuses. A machine that no other answers reads no clock. We had no hypervisor to try this on: the tests copy a shard's state, and move the other clocks.

**Cost.** Five machines with shards and three front machines, all on four cores, with eight clients that each wait for their answer. One run each:

| | before | after |
|---|--:|--:|
| holds a second, with no delay added to the store | 1,177 | 780 |
| cores | 1.4 | 2.7 |
| holds a second, with store calls of 10 ms, and 80 at p99 | 506 | 515 |
| cores | 1.4 | 2.0 |
| the same while three machines' `up`s were paused for 4 s | 522 | 533 |

When two machines of five hung, routes were silent for 3.1 and 2.2 s, against 2.6 and 2.1. A lone machine pays nothing. We have not measured a large cluster under load.

**What is left.** If the machine whose clock is read has gone back too, the two agree, and the shard answers until its next count, or a reading that shows the leap. With fewer than four machines without shards, that can be a shard's clock, which stands in for theirs after 10 to 30 ms.
Any set of machines short of all can go back together, so to close that, each answer must wait for
every machine. We built such a round, to the witnesses alone. It made 415 holds a second in place of 784, and none while one front machine's `up` was paused, so one silent machine stopped the cluster. A round that passes over
a silent machine has the same hole again, if that is the one that knows. We also built a round for each new connection. It slowed every failover from a dead machine by a second, and missed a worker on the same machine.

**A second reading.** The argument stands, as a bound on cost. Let a shard answer some call without having asked a machine K since the call came.

1. Every machine but K is resumed from a snapshot taken just before that call, with its clocks. K has noted later counts, and would say so if asked.
2. There was no snapshot, and the machines have simply run on to that call.

The shard, and all whom it asks, have the same memory, clocks and disks in both, unless K happens to speak first. It answers in the second, so it answers in the first. K can be any machine, so each answer must ask every machine.
It must also wait for one that has long been silent, since that memory may be the snapshot's, and K back since. If it waits without end, one dead machine stops the cluster, against promise 5. If it gives up after a time, every store call takes
that long while any machine is down, and a K that is slower still is [N4](n4-memory-goes-back.md), which nothing can fix.

So this does not show that no fix is possible. A round with a time limit would leave only N4, at the price of a call from every shard to every machine for each batch of answers. That was not built: the round above, to fewer machines, had halved the
holds a second on eight. A gateway that outlives the snapshot, and has passed on a lost write, now stops the route with its next call ([A24](a24-only-others-know.md)). That is by reading.

**Test.** `progress.TestAMachineGoesBackWithItsMemoryAndItsClocks`, of which the last two cases are expected to fail. It had asked only whether the lease held, and now asks whether a call would be answered.
Also `progress.TestALookoutClearsNoCallOnceAClockHasLeapt`, `progress.TestAShardThatHasNotGoneBackAnswersWhateverBefallsTheOtherClocks` and `shard.TestAnAnswerWaitsUntilItsCallIsCleared`.

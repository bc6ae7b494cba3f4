# A19. A machine whose memory and clocks went back kept its lease for a second

**Showed.** By reading, and in a test. It is resumed from a snapshot of its memory, and its clocks hide the pause. Its shard answered with old records until its next count was refused, up to a second later.
To do harm, two other records of a route must lack the same writes, and those that have them must be out of the route's reach within that second.

**Found by** the first search of `52f117e`, which named the gap.

**Cause.** A lease was measured by the machine's own clocks alone. A first fix had each answer wait for a look at one other machine's clock. But that machine may have gone back too ([A54](a54-a-clock-within-the-snapshot.md)).

**Fix.** Each answer waits until every other machine has been asked, after the call came, whether it has seen the shard come further. The clocks [are still read](a81-only-the-clocks-tell.md). The calls of a few milliseconds share a round, which runs while the store works.

- At least one machine must answer. Each of the rest has 250 ms, or 20 ms if it has [lately been slow](a82-a-machine-just-in-time.md). One that has long been silent is asked anew each time, since that may be the snapshot's memory of it.
- A connection that turns out to be broken, as all are after a snapshot, is made again within the round.
- One machine that knows better stops the shard, even if it says so late.

We had no hypervisor. The tests copy a shard's state. With real processes we told one launcher's machine, of eight, that every shard had come a minute further, as if the other seven had gone back.
In three runs `552bef5` acknowledged 632, 130 and 60 more holds, for up to 0.56 s. Now it was 5, 4 and 1, all within 10 ms, when eight calls were under way.

**Cost.** It is high. Five machines with shards and three front machines, all on four cores, with eight clients that each wait for their answer. Three runs each, of 3 to 7 s:

| | `552bef5` | now |
|---|--:|--:|
| holds a second, with no delay added to the store | 1,164, 1,101, 1,135 | 720, 582, 671 |
| cores | 1.9, 2.1, 2.0 | 2.8, 3.0, 2.9 |
| the same while one front machine's `up` is paused | 1,176, 1,111, 1,163 | 195, 184, 198 |
| holds a second, with store calls of 10 ms, and 80 at p99 | 546, 543, 399 | 476, 479, 473 |
| cores | 1.7, 1.7, 1.5 | 2.8, 2.7, 2.8 |
| the same while that `up` is paused | 543, 547, 543 | 187, 198, 172 |
| longest gap when two machines with shards hang, in seconds | 2.1, 1.6, 2.2 | 2.1, 1.8, 1.7 |

With 32 more machines on the same four cores, and the slower store, it was 275 holds a second in place of 513, in one run. The first fix had already taken 1,177 to 780, with no delay.
Rounds are further apart in a larger cluster, so that a shard makes under 4,000 calls a second: 44 ms on 160 machines. We have not measured that. A lone machine pays nothing.
The question is one that older programs answer too: rolling upgrades of eight machines from `52f117e`, `e938bad` and `552bef5` lost nothing, and had no gap over 0.6 s.

**Why nothing more can be done.** What is left is a machine that knows better, and does not say so in time. That is [N4](n4-memory-goes-back.md). Let a program wait at most T for a silent machine K, and take two histories.

1. Every machine but K is resumed from a snapshot, with its clocks. A call comes. K knows better, and its letters take longer than T.
2. There was no snapshot. K has just died, and the same call comes.

Until T has passed, every machine but K has the same memory, clocks, disks and letters in both. In the second, promise 5 demands an answer, so T is finite and the call is answered. So it is answered in the first.
A longer T only moves the line, and every store call pays it while any machine is down. The same holds if K had been silent before the snapshot.

**Test.** `progress.TestAMachineGoesBackWithItsMemoryAndItsClocks`, of which two cases were expected to fail. The other machines in it now forget what came after the snapshot, where only their clocks had gone back.
Also those in `progress/lookout_test.go`, and `shard.TestAnAnswerWaitsUntilItsCallIsCleared`.

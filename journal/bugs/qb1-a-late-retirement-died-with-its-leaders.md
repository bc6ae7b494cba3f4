# QB1. A worker that retired late died with its leaderships

**Showed.** With 667 nodes a worker and lives of 30 s, two planned replacements of nine ended like kills: hundreds of elections within 0.2 s, and writes that waited 300 ms. They made most of the slowest 0.1%. No answer was wrong.

**Cause.** A crew's retirements take turns, so one can begin a second or two before its deadline. The worker then passed on a node every 5 ms, in the order of their IDs, and spent most of that time on followers.

**Fix.** If there is no time for all, the leaders go first, and the busiest first of those. A follower that the deadline ends costs no election.

**Test.** `worker.TestAWorkerThatRetiresLateHandsOverItsLeadersFirst`.

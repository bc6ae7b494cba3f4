# R1. A group whose log took over a second to replay never had a leader again

**Showed.** One kill of a Ferrybook route's leader on one core, with 14,400 short commands in its log: no answer in 38 s, over 40 terms. In the
simulator, with a machine that takes a millisecond a command: none in a minute, and 82 terms.

**Found by** the first search of `52f117e`.

**Cause.** A new leader replayed its whole log in one turn of the loop, and read no mail meanwhile. Its followers elected another, it threw its state
away, and so did each one after it. The simulator gave the machine no processor time.

**Fix.** A replay is a [chore](../../internal/loop/chore.go). All the chores of a worker share 25 ms of each turn, by a stopwatch that the driver sets,
and wait in line for more. A replay can stop in the middle of an entry. Dry runs that only start fetches use what time is spare. A leader that waits
in line does not resign for it. A first fix counted 64 commands a turn, which bounds neither a slow machine nor a worker with many nodes. One seed in
sixteen now has time for only two calls a turn.

**Cost.** A reading of the clock for each call. One call is never interrupted, so a machine that takes 300 ms over a single call can still cost an
election.

**Test.** `sim.TestALongReplayDoesNotCostTheLeadership`, `loop.TestChoresShareShortTurns`.

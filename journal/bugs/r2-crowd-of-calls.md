# R2. A crowd of calls deposed leader after leader, and none was answered

**Showed.** With a machine that takes a millisecond a command, 3,000 writers got 47 answers in 40 s, over 48 terms. No fault was needed.

**Found by** the first search of `52f117e`.

**Cause.** The leader ran all the writes that waited, and all the reads, in one turn. It was deposed before its entry left, and the couriers took
every call to the next.

**Fix.** Writes and reads are chores, as the replay is in [R1](r1-long-replay.md). An entry ends when the turn's time is up. Reads go on where the
last turn stopped, so those that wait for fetches cannot use up every turn, as they did in one seed.

**Cost.** An entry holds at most 25 ms of work. The first fix, of 64 commands an entry, had cost a very hot route twice the store calls.

**Test.** `sim.TestACrowdOfCallsDoesNotCostTheLeadership`, with many writes, slow writes and slow reads. It also bounds the longest turn. On real processes, 3,000 callers
sent each of 6,000 such commands twice at once and read after each, through two kills of the leader. That took 15 s and four terms. Each command ran once,
and no read was stale.

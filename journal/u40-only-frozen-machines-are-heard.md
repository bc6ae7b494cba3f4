# U40. A route that is heard only on frozen machines stamps a hold too early

**Open.** It is what is left of [M10](m10-two-frozen-machines.md).

**Showed.** By reading, and in a test of the leader's clock alone. Three nodes are on two machines that were frozen for 30 s and hide it, and the other two do not answer. The stamp is 30 s behind.

**Cause.** A route that is heard on fewer machines than a quorum goes by its launcher's word. The launcher was frozen too, so its word seems new until its next check.

**What was tried.** M10's fix gives the other machines 300 ms, which covers the case in which they answer. No wait covers the case in which they do not: all that the leader can read is then the same with a freeze and without.
To refuse would stop every route that has workers on only two machines, as on a cluster of three with one down. What could tell is a new comparison with the seeds' clocks for each call. A worker has no way to ask for one, and that was not built.

**Cost.** None.

**Test.** `node.TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate`, which is expected to fail.

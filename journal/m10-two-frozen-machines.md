# M10. A leader and a gateway that are frozen together stamp a hold too early

**Open.**

**Showed.** In the simulator. It is [M4](m4-a-frozen-machine-stamped-late.md), but the gateway has a machine of its own, which is frozen for the same 30 s and hides that too. A hold was stamped 30 s before it began.

**Cause.** The leader lets a request from another machine pass, since that machine's clock would give a freeze away. This one does not.

**Fix.** One was tried, and works: every request waits for the peers' clocks, as those from the leader's own machine do. That is `isNeighbour` without its test of the courier's machine, and with an unnamed machine counted as another.
It adds a round trip to every call of every cluster on several machines, and it doubled the mail of the simulator's busy cluster, from 755 letters to 1,470 for 40 writes. One story lost its way with it, and the tests of
O7 and O10 no longer showed their bugs. Those were not traced, and it was not run on the seeds or on real processes. So it is not in, and **is left to finish**.

Not tried: a gateway could read another machine's clock once for all the calls that have come, as a [shard does](../internal/cluster/progress/lookout.go), and send the later of the two times.

**Cost.** None.

**Test.** `sim.TestTwoFrozenMachinesStampNothingLate`, which is expected to fail.

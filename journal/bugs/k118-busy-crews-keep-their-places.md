# K118. At full launchers beside a dead shard, busy crews made no room

**Found by** a model tester, on real processes, where no route of twelve served for 49 s. The cause was inferred, and then staged in the simulator.

**Cause.** A route's last write was on the dead shard and on two of the other records. No majority was seen to hold it, so those two workers kept their places, in every crew.

**Fix and cost.** Those of [A430](a430-every-worker-remembers.md).

**Test.** `sim.TestBusyCrewsMakeRoomBesideADeadShard`.

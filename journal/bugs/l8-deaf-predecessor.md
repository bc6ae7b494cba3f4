# L8. A successor waited for a worker that had lost its shard and did not hear it

**Showed.** In one seed, once bad mail no longer excused a rejoin. The route was down for over 5 s.

**Found by** the simulator.

**Cause.** The keeper moved the worker, and still heard it, so it left the two to their handover. The successor's patience follows the store's
latency, which the dead link had stretched.

**Fix.** While a group is down, the keeper releases the successor of a worker that has lost that node's shard, as it does in [L4](l4-twins.md).

**Cost.** None: that worker could store nothing. [L11](l11-leader-without-peers.md) widens the rule to any shard.

**Test.** `sim.TestASuccessorDoesNotWaitForAWorkerThatHasLostItsShard`.

# TE3. `safe-to destroy` and `drain` let the disk with a route's last log go

**Found by** a model tester, on real processes. A healed shard returned to a route that had lost its present disks, and both commands said that it could be thrown away.

**Cause.** TC2's fix had the erasers read the group first. These two still went by the finished move alone.

**Fix.** `safe-to destroy`, a drain's count and the seed that lets a machine leave all read the groups that have left a record there, and refuse unless each is sound.

**Cost.** A drain, even of a dead shard, waits while such a route lacks a majority. Each look at an empty draining shard reads those groups, until their old records are erased.

**Tests.** `TestADiskThatMayHaveALastLogIsNotLetGo`, `TestAMachineThatMayHaveALastLogDoesNotLeave`.

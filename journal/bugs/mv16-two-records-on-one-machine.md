# MV16. A restart of one machine left routes with two records on one machine, for good

**Found by** a model tester, on real processes. Five machines had two shards each. The loss of two then stopped those routes, and `status` said nothing.

**Cause.** Creation would rather double up than wait for a shard that is down, later routes inherited their crew's shards, and the planner only kept placements from getting worse. Each had a rule of its own.

**Fix.** One rule, in `members/apart.go`, measures how crowded a placement is, by zone, machine and database. Creation places by it, and gives a route its crew's shards only if they are as far apart as fresh ones.
A group that is more crowded than a new one would be is counted by `status`, and the planner parts its records before it evens out.
To have creation wait for the machine would also have worked, but no route could then be made during a restart.

**Cost.** A new command of the catalog, since stored logs must replay as they ran. Each parting costs its route an election. A route can get a new crew while the old one's shards are crowded.

**Test.** `TestCrowdedRecordsAreParted`, with a guard, `TestANewRouteInheritsNoCrowdedShards` and `TestPartingAndEveningOutComeToAnEnd`.

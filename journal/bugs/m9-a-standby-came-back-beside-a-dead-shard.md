# M9. A standby's restart beside one dead shard stopped the routes

**Showed.** With the first fix of [M2](m2-two-standbys-of-one-name.md). One shard of five was down, and the synchronous standby was restarted. No booking was answered in the minute that followed.

**Found by:** not recorded.

**Cause.** Every shard took a new boot whenever a standby attached, so all records were suspects at once. Those cannot rejoin without the fifth ([L3](l3-restart-beside-a-dead-shard.md)).

**Fix.** The primary has lost nothing, so it keeps its boot. All that M2 needs is that the witnesses have saved a count which the earlier standby lacks. They save a new run before they answer,
so the shard counts, begins another run under the same boot, and holds its answers until that is noted. No route rejoins.

**Cost.** None beyond M2's.

**Test.** `e2e.TestAStandbyThatAttachesAgainBesideADeadShardStopsNoRoute`.

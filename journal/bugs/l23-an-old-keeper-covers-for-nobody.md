# L23. During an upgrade, an old keeper did not cover for a new one with dead links

**Showed.** Eight machines ran `52f117e`. One keeper's machine of three was upgraded, and a firewall then kept it from the launchers. Once the workers' lives were over, four routes of nine did not answer. With the fix all nine did.

**Found by:** not recorded.

**Cause.** [L1](l1-keeper-with-dead-links.md)'s fix asks for cover in new members of `Alive`. A keeper of `52f117e` reads only the name, and leaves the sender its buckets.

**Fix.** Such a keeper does take over from one that is silent. So while a keeper hears an old one, it [sends no `Alive`](../../internal/keeper/cover.go) if it is deaf, or needs a launcher that it does not reach, or such a shard for a group that is down.
It keeps its own buckets, and hears itself by its `Pulse`. An old keeper is known by sending none.

**Cost.** If those parts are dead for everyone, each keeper then staffs the others' crews too, and launches are made more than once. An old keeper whose own links are dead still has L1, until it is upgraded.

**Test.** `keeper.TestAnOldKeeperTakesOverFromANewOneWithDeadLinks`, `keeper.TestKeepersOfBothKindsShareTheCrewsWhileAShardIsDown`.

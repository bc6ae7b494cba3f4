# L32. With L27's fix, routes were kept to three workers though there was room for all

**Showed.** In the keeper's tests, with three keepers and 100 routes. One launcher of three was full, a shard was dead, and ten routes crashed their workers. Other routes that lost two workers had not got them back a minute later.
Before [L27](l27-keepers-race-for-places.md)'s fix that took under a second.

**Found by:** not recorded.

**Cause.** A keeper said that it was short if any launcher had lately been full, and any launch for a quorum was under way. Beside a dead shard, each spends 0.3 s on reading its counters, so there always was one.

**Fix.** It [says so](../../internal/keeper/room.go) only if such a launch is itself refused, after it has been wanted for 0.4 s. The same workers were then replaced within 0.8 s.

**Cost.** In a true shortage, the other keepers are told up to 0.4 s later.

**Test.** `keeper.TestOneFullLauncherKeepsNoCrewToItsMajority`, which failed without the fix.

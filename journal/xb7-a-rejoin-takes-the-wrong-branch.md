# XB7. After a resumed leader has forked its term, a rejoin can take the wrong branch

**Found** while fixing [XB1](xb1-a-resumed-leader.md), by reading, and staged in the simulator.

**Shows.** Two followers miss a write. The leader is resumed from before it, and gives those two a longer log. Before another leader has mended that, a holder of the write has its shard restart.
It rejoins with the longer log, which three nodes then have.

**Cause.** A rejoin compares heads, which have a term and a position but no checksum. Nor has a snapshot's root one, so a leader that has just loaded its record cannot name the entry at which its log starts.
A shard that restarts on PostgreSQL also forgets its sessions, though the claims stand.

**Not fixed, and not yet tried.** Heads and roots need the checksum of their last entry, which changes two stored formats. A rejoin that sees two branches must then keep the one that a majority may have, or wait.

**Test.** `sim.TestARejoinTakesTheCommittedBranchOfAForkedTerm`, which is expected to fail.

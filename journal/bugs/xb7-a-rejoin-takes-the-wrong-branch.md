# XB7. After a resumed leader had forked its term, a rejoin could take the wrong branch

**Found** by a model, while fixing [XB1](xb1-a-resumed-leader.md), by reading. It was staged in the simulator, and never on real processes.

**Showed.** Two followers miss a write. The leader is resumed from before it, and gives those two a longer log. Before another leader has mended that, a holder of the write has its shard restart.
It rejoined with the longer log, which three nodes then had.

**Cause.** A rejoin compared heads, which had a term and a position but no checksum. Nor had a snapshot's root one, so a node took another branch's snapshot for a prefix of its own log.

**Options.**

| option | why it won or lost |
|---|---|
| Every rejoin loads every witness's log | No format changes, but a restart reads three to five logs for each node, where it reads none or one. |
| Take the branch that most witnesses have | Unsound: two of a trusted majority of three may be on the branch that is not committed. |
| Take the branch on the leader's own record | Unsound: three followers can commit the resumed leader's entries without it. |
| **Heads show a fork, and only then are the logs loaded and counted** | Kept. |

**Fix.** Heads and roots carry the checksum of their last entry. A rejoin whose best log lacks a witness's last entry [reads every record whole](../../internal/node/rejoin/fork.go).
It gives up a branch only if a majority deny it: each is on another branch, or is trusted and stops short. The same sums are compared wherever a log is joined to a snapshot, a memo or a worker's memory.

**Cost.** Up to 14 bytes in each stored value, and 9 in each append and heartbeat. Values have a new version, and the old ones are still read.
If the records cannot tell, as with two on each branch and an empty fifth, the route waits and says so. `mayfly accept-loss` then goes on from the longer log. That command was not run on a real fork.

**Left.** A shard that restarted on PostgreSQL forgot its sessions, though the claims stood. That was [K181](k181-a-restarted-shard-forgets-its-sessions.md).

**Tests.** `sim.TestARejoinTakesTheCommittedBranchOfAForkedTerm`, `sim.TestASnapshotNamesItsBranchOfAForkedTerm` and `provision.TestSuspectsTakeTheBranchThatMayBeCommittedOrWait`.

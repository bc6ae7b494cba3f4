# A25. A paused leader from a wrong clock's term can undo writes that follow an accepted loss

**Open,** in part. The case that showed it is fixed.

**Showed.** In the simulator. A route was in a term far ahead of the time, and its leader was paused. Every disk and every other worker went, the loss was accepted, and a write was saved. The leader woke before its store
could fence it, and a follower that had just started put the old entries in that write's place.

**Cause.** With nothing left to read, an acceptance takes its term from the clock, and the zombie's was higher. This is what the fix for [U4](u4-old-disk-in-a-later-term.md) leaves.

**Fix.** A node drops a letter of Raft's whose term is over 1,000 above its own, and takes the term from the sender's record. A rightful term is there, and the zombie's is not. To drop a letter is always safe.
That left the zombie's reads, which is [A60](a60-a-forgotten-leader-answered-a-read.md).

**What is left.** The route may come that near the zombie's term by other means: a disk from shortly before it turns up and rejoins, which a test shows; or a rejoin's letter from that time comes late, or the clock gives such a term.
The zombie's own disk does it with no rejoin, since that record shows its term. To believe only a trusted sender's record was tried, and the write still gave way: a node that has no leader takes the terms of suspects too.
To check every rise of the term would put a read into each election, and still leave the zombie's very term. Left to try: mail that names the acceptance that its term belongs to, which changes the protocol and the record.

**Cost.** A node that has missed a rightful leap follows one read and one letter later.

**Test.** The stories *only a paused leader knows the term* and *follower misses a leap*. `sim.TestAnOldDiskBringsARouteNearAPausedLeadersTerm` is expected to fail.

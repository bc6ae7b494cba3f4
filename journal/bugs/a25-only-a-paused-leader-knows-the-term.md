# A25. A paused leader from a wrong clock's term undid writes that followed an accepted loss

**Showed.** In the simulator. A route was in a term far ahead of the time, and its leader was paused. Every disk and every other worker went, the loss was accepted, and a write was saved. The leader woke before its store
could fence it, and a follower that had just started put the old entries in that write's place. Asked for a read, the same leader said that a sailing which had been opened since did not exist.

**Found by:** not recorded.

**Cause.** With nothing left to read, an acceptance takes its term from the clock, and the zombie's was higher. This is what the fix for [U4](u4-old-disk-in-a-later-term.md) left.
A first fix refused to take a leap of over 1,000 terms from a letter, or to [prove a read](a60-a-forgotten-leader-answered-a-read.md) across one. But an old disk or a late letter could bring the route near the zombie's term, or to that very term.

**Fix.** An acceptance begins an *era*, with 40 random bits in its name. It writes that to every record, the intact ones first. Raft's letters name their sender's era, and a node drops those of another. A record of another era proves no read.
A rejoin takes its era from the records that are not lost. So it no longer matters how a route comes by its terms, nor what any clock says.

An older program leaves the era out of what it writes, and two acceptances at once may draw two. So a node that is mailed a higher era, or finds no leader, reads its peers' records, and takes it from there.
It names that era only once it has stored it, which a zombie cannot.

**Cost.** An acceptance fences the workers of all the route's nodes, and not only of the lost ones, and makes three more store calls in a row. Letters and records are up to seven bytes longer after it.
Older programs read both. Their own letters name no era and are believed, under the rule of the 1,000 terms, and their acceptances begin none. So the fix holds once they are gone.
Until then, reads on a route that has had an acceptance may have to be proved by an entry.

We later staged it on thirteen machines, with real processes. A first acceptance was by a clock 25 s ahead, and the second was timed to come within 800 terms of the paused leader's. A leader that sees its pause was not heard, so the workers were
built to hide it. In two runs of `e938bad` the route then took up the zombie's term, though it lost no hold. In one run of the fixed program it did not.

**Test.** `sim.TestAnOldDiskBringsARouteNearAPausedLeadersTerm`, and the stories in `eras_test.go`: *old disk and a forgotten leader's read*, *forgotten leader's very term*, *survivors hear a forgotten leader* and seven more.

**Since [successions](../decisions/successions.md).** The paused leader is of another group, so its letters reach no node of the route. Eras in mail and the bound on a leap of the term are gone. The stories stay.

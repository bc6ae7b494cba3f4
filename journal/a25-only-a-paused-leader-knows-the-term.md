# A25. A paused leader from a wrong clock's term can undo writes that follow an accepted loss

**Open.**

**Showed.** In the simulator. A route was in a term far ahead of the time, and its leader was paused. Every disk and every other worker went, the loss was accepted, and a write was saved. The leader woke before its store
could fence it, and a follower that had just started put the old entries in that write's place.

**Cause.** With nothing left to read, an acceptance takes its term from the clock, and the zombie's was higher. This is what the fix for [U4](u4-old-disk-in-a-later-term.md) leaves.

**Fix.** None was tried. A full one needs the mail to name the acceptance that a term belongs to, which is a change of protocol. To silence a leader that has not heard from its store would leave letters that are on their way, and clocks that hide a pause.

**Cost.** None.

**Test.** `sim.TestOnlyAPausedLeaderKnowsTheTerm`, which is expected to fail.

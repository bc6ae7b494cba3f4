# U3. Once logged time was ahead, no hold expired until the clocks had caught up

**Showed.** A lone machine was a year ahead for two seconds. Afterwards a hold for 100 ms was still held after 3 s, and would have been for a year.

**Found by** the first search of `52f117e`.

**Cause.** Logged time is the highest stamp so far, and a leader knew no other time than the clocks'.

**Fix.** While logged time is over 5 s ahead of the clocks, the leader lets it [run on](../../internal/node/loggedtime.go) by its monotonic clock. It runs 1% slow, so that
a small lead goes away by itself. A new leader can go on only from the last entry, so an idle route logs the time every 10 s meanwhile. Without
that, a hold that is longer than a worker's life would never end. The same rule keeps time going while a lone machine's clock is behind.

**Cost.** While the lead lasts, holds end 1% late, and up to 10 s later for each change of leader. `at` and `expires_at` are ahead of real time for a hundred
times as long as the lead, where before they stood still for as long as the lead. The holds that the jump expired stay expired: see [N5](n5-only-clock.md).

**Test.** `sim.TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead` and `sim.TestTheClocksCatchUpWithLoggedTime`.

# L71. A follower whose copies lagged replays for over five seconds when it comes to lead (open)

**Showed.** In the simulator's seed 2825946789264475 at `ff73fc7`, with tiny tables, one item a page, large bookings, and a store of the usual speed that lost 1.5% of its calls.
Each follower's copy of the leader's snapshot waited for a read that timed out, and then failed. They went on taking entries. Then every worker ended.
The old leader's snapshot was at position 196, but it lacked the last three entries. So a follower was elected, 1.3 s after the faults, whose snapshot was at 15 and whose log ended at 202.
When the five seconds ran out its snapshot had reached 104.

**Cause.** A follower [stops taking entries](../internal/node/follow.go) when its replay would be too long, but that is measured in bytes. The time goes in store calls, one after another: the replay fetches, and
waits for a flush whenever the memtable is full. The simulator shrinks tables and memtables, and leaves those bounds as they are. A leader also replays from its own snapshot, even if a peer has a far later one.

It is not [L5](l5-calls-in-a-row.md), which takes a slow store. The story takes 7.5 to 8.3 s, and took 7.8 to 8.7 s at `552bef5`. If the followers can copy, it takes 1.5 to 1.9 s.
With tables of the real size it takes 0.8 to 1.0 s, and the longest that we saw with the largest bookings was 1.7 s. So we have not shown that a real route can meet this.

**Fix.** None yet, and none was tried. The plainest is to divide `maxFollowerTail` and `maxReplayWeight` by the scale, as the sizes of tables are, which changes nothing at the real size.
The test would then need tiny tables from its start. A mend for any size is for a leader to copy a peer's snapshot, if that is far ahead of its own, in place of the replay.

**Cost.** None.

**Test.** `sim.TestAFollowerWhoseCopiesLaggedLeadsInTime` is expected to fail.

# L71. A follower whose copies lagged replays for over five seconds when it comes to lead

**Showed.** In the simulator's seed 2825946789264475 at `ff73fc7`, with tiny tables, one item a page, large bookings, and a store of the usual speed that lost 1.5% of its calls.
Each follower's copy of the leader's snapshot waited for a read that timed out, and then failed. They went on taking entries. Then every worker ended.
The old leader's snapshot was at position 196, but it lacked the last three entries. So a follower was elected, 1.3 s after the faults, whose snapshot was at 15 and whose log ended at 202.
When the five seconds ran out its snapshot had reached 104.

**Found by** a soak.

**Cause.** A follower [stops taking entries](../../internal/node/follow.go) when its replay would be too long, but that is measured in bytes. The time goes in store calls, one after another: the replay fetches, and
waits for a flush whenever the memtable is full. The simulator shrinks tables and memtables, and leaves those bounds as they are. A leader also replays from its own snapshot, even if a peer has a far later one.

It is not [L5](l5-calls-in-a-row.md), which takes a slow store. The story takes 7.5 to 8.3 s, and took 7.8 to 8.7 s at `552bef5`. If the followers can copy, it takes 1.5 to 1.9 s.
With tables of the real size it takes 0.8 to 1.0 s, and the longest that we saw with the largest bookings was 1.7 s. So we have not shown that a real route can meet this.

**Earlier trials.** We built three on `0df6c8c`, and kept none. Nearly all of the time goes in the waits for flushes. Each range below is of five seeds.

| trial | the story (7.5 to 8.3 s) | why it was not kept |
|---|---|---|
| A leader's [replay](../../internal/node/apply.go) begins a flush when the memtable is full, and does not wait for it. | 0.9 to 1.1 s | At the real size it gains next to nothing, and gives up the bound on memory. After 120 answers of 200 KB the new leader held 23 MB unflushed, and not 12. It answered in 0.6 to 0.7 s either way, and in 3.0 to 4.2 s either way with every host 100 ms late. |
| The same, but it waits at 12 MB, whatever the scale. | 0.9 to 1.1 s | `sim.TestAFewQuickCallsKeepNoReplayOnASlowShard` failed: the leader on the slow shard answered, and stayed. |
| `maxReplayWeight` is divided by the scale, as the sizes of tables are. | 8.5 to 9.4 s. With tiny tables from the start, 1.7 to 3.2 s in place of 6.6 to 6.9 | Seed 3 of `sim.TestALongReplayIsNotLeftToASlowShard` missed the five seconds. We did not trace it. |

With either of the last two, the seed that showed the bug passes at `ff73fc7`. But so does L70's, so that may be only a reshuffle. Neither run of the `sim` package was finished, so more tests may fail.
And only tests set a scale: those two change nothing that a real route runs, and would only make the simulator easier to pass.

We did not build a leader that copies a peer's later snapshot in place of the replay. It would not mend the story, in which the only shard with such a snapshot is stopped.

**Fix.** A leader's [replay goes on beside its flushes](../../internal/node/apply.go), up to the 32 MB that a follower may hold. The two bounds are now one, so no replay that a follower has accepted waits for a write. New commands still wait until the state is under 12 MB.

This is the first trial with a bound. We had turned it down because it gains little at the real size, and that is still so. But it also mends [Z75](z75-late-seeds-with-no-known-cause.md) and two of [L5](l5-calls-in-a-row.md)'s stories, so it removes a class of late seeds that hid others.

**Cost.** A new leader may hold 32 MB of unflushed changes for a moment, where it held 12.

**Test.** `sim.TestAFollowerWhoseCopiesLaggedLeadsInTime`. [L62](l62-a-few-quick-calls.md)'s test got its long replay from those waits, and has been staged anew.

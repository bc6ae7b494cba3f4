# A41. A route whose table was damaged on every disk elected leaders without end

**Showed.** In the simulator, in a test for [A26](a26-a-huge-snapshot-is-gone.md). All five nodes had one snapshot, whose manifest was whole and whose tables were damaged. Each leader gave up its record, rejoined, and was followed by the next,
for some 250 terms in eight seconds. A booking went unanswered, and no majority was ever lost at once, so the route did not say what to do.

**Found by:** not recorded.

**Cause.** A rejoin copies only the tables that its partition does not list. The damaged one was listed, so the record was trusted again with the very table that it had been given up for.

**Fix.** The record now names that table, and a rejoin whose snapshot has it must fetch it from a peer. If none has it, the peers are told to check theirs, and the route stops and says why.

**Cost.** Such a route now stops as a whole, though some calls may not have needed that table. If the table was only misread, on all five disks at once, it takes an acceptance to go on, which loses nothing.
If it is gone, restore a backup: an acceptance gives up every log that needs it.

**Test.** `sim.TestANodeDoesNotRejoinWithATableThatItHasMissed` and `TestATableThatTheNodesHaveMissedIsSearchedFirst`.

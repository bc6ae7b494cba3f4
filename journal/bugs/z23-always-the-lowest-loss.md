# Z23. One lost value hid the others from every search for a log that can be used

**Showed.** In a test, every disk knew that it had lost a table of the snapshot, and also some garbage with a lower key. With no time to read the whole snapshot, every search offered logs that the route could not go on from.

**Found by** an independent tester, who read the fix for [Z2](z2-unreadable-tables-counted-as-refilled.md), which had brought it.

**Cause.** A census takes one suspect from each store. A store used to name one loss at random. It now names up to 16, in order, and the census took the first.

**Fix.** [The census](../../internal/node/lsm/census.go) draws one of them, so it is as it was. To take all 80 would make a search that has no deadline 16 times as long.

**Cost.** None.

**Test.** `sim.TestOneLostValueHidesNoOtherFromEverySearch`.

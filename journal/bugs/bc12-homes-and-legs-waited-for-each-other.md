# BC12. Homes and their legs' routes waited for each other's places

**Found by** a model tester. With room for six routes, six clients each held a journey at another sleeping home. The homes took every place, and all six holds still had 504 after 104 s.

**Cause.** Since [ZF1](zf1-senders-took-their-receivers-places.md), a sender gave way only if nobody called it, and each retry of the waiting write was a call. A place that did come free went to whoever asked first, which could be the same sender.

**Fix.** The leader says for how long it has answered no call and heard no reply, and whom it waits for. Sleepers wait in one line. Half of such senders give way, and the others' receivers go first. See [the decision](../decisions/places-of-routes-that-wait.md).
The six holds now took 3.5 to 8.3 s.

**Cost.** On a full cluster a sender may lose its place after 2 s and not 10, which costs an election. A report has two more fields.

**Test.** `sim.TestSendersThatAreCalledLeaveTheirReceiversAPlace`.

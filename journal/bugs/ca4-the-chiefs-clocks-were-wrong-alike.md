# CA4. A minority of wrong clocks expired every hold (partly open)

**Found by** a model tester, who gave each machine a clock of its own. One zone of three went an hour ahead, as from a bad time server. So did four seeds of twelve machines. The right machines ended their workers, and the wrong ones took them all. Grace got Ada's seat 29 s into a hold of 600.

**Cause.** Only the chiefs judge a clock. They are a few machines, and above twelve they were the first in the file, whatever their zones.

**Fix.** The chiefs are spread over the zones, so a zone that is wrong stops only itself. And a clock that is new or has been set must also pass up to 16 other machines, which can only refuse it.

**Why not let all machines judge.** Most machines may have hidden a freeze (U40), and the chiefs then rightly outvote them. Each side sees the same in both cases: the chiefs are ahead of the rest. Only a machine's own monotonic clock tells them apart, so the wider check goes by that.

**Cost.** Up to 25 calls when `up` starts, and after a leap. If half of those machines are silent, each verdict then waits a second for them.

**What is left.** Where most chiefs are wrong and no zone explains it, no machine runs workers until the clocks are set: the chiefs still outvote the right ones. A chief could refuse to tell the time until it has passed itself. And chiefs that drift together are never seen to leap, so they are believed.

**Test.** `timecheck.TestAZoneWithWrongClocksStopsNoOtherZone` and `TestFourWrongSeedsOfTwelveMachinesRunNoWorker`, which expects the stop. `TestTheChiefsStillOutvoteMostMachinesThatHaveHiddenAFreeze` keeps the other protection.

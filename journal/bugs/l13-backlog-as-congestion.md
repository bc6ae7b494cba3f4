# L13. Calls that had been lost passed for congestion, and were repeated one at a time

**Showed.** In one random seed of 4,668, 810004247 of the time: a write to a route that had a leader was not sent again for five seconds. In a unit
test, 21 of 60 lost calls were answered three seconds after the mail came back.

**Found by** the simulator.

**Cause.** The fix for O1 has a courier put off its repeats while answers come late, and timed each answer from the call's beginning. A lost call is
old when it is answered. So each renewed the allowance that kept the others waiting.

**Fix.** A call that has outlasted the allowance, and has been overtaken, is timed from its repeat ([courier.go](../../internal/groupclient/core.go)).

**Cost.** If such a call was only slow, its answer counts as quicker than it was. O1's simulated tests still pass; its real runs were not repeated.

**Test.** `courier.TestABacklogOfLostCallsIsNoCongestion`.

# L4. Duplicate successors waited for a node that nobody ran

**Showed.** Seed 612001367 of the time answered 8.7 s after its faults had ended.

**Found by** the first search of `52f117e`.

**Cause.** One twin waited for a node that the other ran, so the keeper took a handover to be under way and released nobody. Their own timeout came
from a store latency that was long out of date.

**Fix.** For each group that is down and whose node nobody runs, the keeper sends `HandoverDone` ([worker.go](../../internal/keeper/worker.go)). That is
a hint: only the claim decides who runs a node.

**Cost.** One more message for each report, while that lasts.

**Test.** `sim.TestTwinsDoNotWaitForANodeThatNobodyRuns`.

# XB3. A route that took a write after its order to sleep never fired that write's timer

**Found by** a model tester, on real processes. The order reached one node of five, and the others served on. A write set a timer 3 s later, and the gateway's letter to the keeper was lost. The timer fired only at the route's next call.

**Cause.** The keeper read a sleeper's records once, 2.2 s after the order, whether or not its nodes had left. It passed over their later reports.

**Fix.** A report from a sleeper's node has the records read again: at once if it shows a later commit, and otherwise 2.2 s after the last report of a node that was not leaving. The note then does not match the log, and the route is woken.

**Cost.** One more reading of the records when a report crosses the order.

**What is left.** The keeper must hear one such report, or else restart or hear another keeper anew. A slow round of all sleepers would bound even that, at the price of reading every sleeper's records for good. It was not built.

**Test.** `sim.TestATimerFiresThatWasSetLongAfterTheOrderToSleep`.

# ZF1. Senders took the places that their receivers needed

**Found by** reading the keeper's rules for sleep, before messages were released.

**Cause.** A route stays awake until its messages are answered. With every place taken by such routes, no receiver could be woken, and so no place was ever freed. Routes that sent to one that was down did the same to everybody else.
The simulator's seeds had no bound on the routes that are awake, so they could not show it.

**Fix.** A route that nobody calls, and whose messages are overdue, gives its place up when that is wanted. The rounds bring it back after 30 s. Only every other one goes at a time, since the receivers are called only by senders that are awake.

**Cost.** On a cluster that is so full, such a message waits 10 s, and half of them 30 s more.

**Test.** `sim.TestSendersLeaveTheirReceiversAPlace`, which waited two minutes in vain without the fix.

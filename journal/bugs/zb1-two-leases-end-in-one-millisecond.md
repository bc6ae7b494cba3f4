# ZB1. A new lease ends in the same millisecond as one from 0.2.0

**Found by** a model, by reading [YC1](yc1-a-leap-lengthens-later-leases.md)'s fix. It was there before that fix, for the time that a new lease was given.

**Cause.** A note says when a scope was first given a deadline. 0.2.0 made none, so a new lease's note also speaks for an old lease with the same end, which the leap then no longer puts off.

**No fix exists, but to lengthen every new lease.** After a leap of L, a command sets a lease that must end at t, and is told to store s. Later `Deadline(s)` must be t.
In a second run, 0.2.0 has stored s under a key that the command does not read. Values are opaque, so both runs give out the same s. But there `Deadline(s)` must also be s + L, for the old lease.
Both hold only if s = t − L. `Deadline` is promised to return when the lease does end, and callers are shown that, so s = t. One of the two leases is wrong by L.

We chose by likelihood. To lengthen is safe, but was YC1: every lease of two seconds lasted a weekend, for a month. To shorten takes the same scope and the same millisecond, and gives the old lease the end that 0.2.0 would have.
Rounded deadlines meet far more often, so those are still lengthened.

**Test.** `rsm.TestANewLeaseShortensNoOldOneThatEndsInTheSameMillisecond` is expected to fail.

# G10. The backlog of a long outage can keep a busy cluster down

**Open.** It is a [known issue](../README.md#known-issues).

**Showed.** Only in the gateway's model, with the cost of a refusal that it has had since [O2](o2-the-backlog-of-an-outage.md). Workers that carry 2,800 calls a second get 2,000, from customers who heed `Retry-After` and never give up.
The backlog of an outage of 10 s was gone within 50 s. That of 12 s, which is 24,000 calls, had grown to 96,000 after 80 s.

It was first seen as 20 of 160 losses of capacity that were still refusing 20 s after their end. Part of that is the model's, which serves a queue at the speed at which it was admitted.

**Cause.** The gateway has room for 12,288 calls, and refuses the rest. Where it shares the workers' cores, those refusals take the capacity that was spare.

**Fix.** None. We switched the shedding off altogether, and the same backlogs grew. More room would only move the limit, and take more memory. A longer `Retry-After` would slow
every client that is refused once, unless it grew with the backlog. We have not built that.

**Cost.** None.

**Test.** `gateway.TestTheBacklogOfALongOutageDrains`, which is expected to fail.

# CE1. Cancellations held every place, so their homes never woke

**Found by** a model tester. With room for six routes, six sailings were cancelled at once, each with a leg whose home slept. All six, and a bystander's hold, still had 504 after 95 s.

**Cause.** A cancellation is now answered only once its homes know, and the gateway polls for that. Each answered poll was use of the route, as was each retry of the write. So the route never counted as [only waiting](../decisions/places-of-routes-that-wait.md).

**Fix.** The gateway marks the reads that follow a call's write or pause as polls. The leader counts neither those nor writes that a receipt answers as use. That covers the polls of journeys too.
To hold the call with `Wait` would have changed what the ledger does, and would not have covered reads.

**Cost.** One flag in a request. A call's first read still counts, as when a client asks for a pending journey again and again.

**Tests.** `sim.TestSendersThatArePolledLeaveTheirReceiversAPlace`, with two guards, and `gateway.TestAReadAfterAWriteOrAPauseIsAPoll`.

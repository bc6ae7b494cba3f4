# DB3. Under any slack, a firewall that dropped datagrams stopped every route for ten seconds

**Found by** a model tester, who read [QO4's fix](../decisions/one-budget.md). No release had it.

**Showed.** Fourteen idle machines were 30 ms apart there and back. When all UDP was then dropped, no route wrote for 10.4 to 10.8 s, for 1.6 before the slack.

**Cause.** Under a slack, no machine was called for ten seconds after its last datagram. The [slow network](db1-a-slow-network-passed-for-an-overload.md) had brought that slack.

**Fix.** [DA2's](da2-an-overload-hid-a-machine-whose-datagrams-had-stopped.md) had already taken that rule out, and has the cost.

**Test.** `rollback.TestCallsGoOnWhenDatagramsAreBlockedInAnOverload`.

# ZM1. A search's reads outlasted it

**Showed** in a profile of a cluster that recovered from an outage under journeys and searches: see [where a recovery's time goes](../measurements/where-a-recovery-goes.md).
Its new leaders spent over a fifth of their turns on searches. No answer was wrong.

**Cause.** A search waits 3 s for its routes. Since `68dfbb978` it gathers by callback, and so its reads were tried for the group client's whole 9.5 s.
They kept their room in the gateway, and went to the route's next leader. After a long outage, two of three had nobody waiting for them.

**Fix.** A read may say how long its caller waits, and `Gather` says so. One that several callers share lasts as long as the most patient of them.
It is then given up as `Client.Do` gives one up, so the search for the leader goes on.

**Tests.** `groupclient.TestAReadLastsAsLongAsItsMostPatientCaller`, and a further check in the stand-in of `api.TestARouteThatIsDownIsNamedAndTheRestAreSearched`. Both fail without the fix.

**Not shown:** that a recovery is shorter for it. The difference was lost in the noise of a busy machine.

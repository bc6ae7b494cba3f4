# QK4. A clean stop hung up on a journey that was still waiting

**Showed.** Only in a test. A call that was pausing between its steps when a stop's three seconds ran out got no answer, where the manual promises a 503.

**Found by** a model tester, by reading, before any release had it.

**Cause.** A stop [abandons](vp7-a-stop-cut-kept-connections.md) the requests that are under way. Such a call has one for a few milliseconds in every 200.

**Fix.** Its pause fails once the stop's time is up.

**Test.** `gateway.TestAStopTellsACallThatIsStillBetweenSteps`.

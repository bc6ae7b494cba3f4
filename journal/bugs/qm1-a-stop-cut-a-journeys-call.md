# QM1. A gateway's stop cut a journey's call between its steps

**Showed** in a review of the change that serves journeys without net/http, and then in a test. No release had it.

**Cause.** A stop waits for the calls that a route has, and for the handlers that may write ([VP7](vp7-a-stop-cut-kept-connections.md)). A journey's call was no longer a handler, and pauses for up to 200 ms between two reads. The gateway then owed nothing, and hung up, although the write had taken effect.

**Fix.** A call with steps counts until it is answered.

**Test.** `gateway.TestAStopAnswersACallThatIsBetweenSteps`.

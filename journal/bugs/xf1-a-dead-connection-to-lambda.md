# XF1. One dead connection to Lambda's API kept every worker from starting

A model tester silenced the keepers' open connections, as a NAT gateway may. After a crash, the route was down for 35 to 83 s.

**Cause.** All launches share one HTTP/2 connection, and one that timed out reset only its stream.

**Fix.** A connection that has been silent for a second is pinged, and closed if that has no answer in another.

**Cost.** A ping a second on each open connection.

**Test.** `lambda.TestLaunchesLeaveAConnectionThatHasGoneSilent`.

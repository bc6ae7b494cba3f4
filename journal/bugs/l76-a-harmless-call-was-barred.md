# L76. A harmless call was barred for a minute, though its leader had lived

**Found by** the simulator, in seed 1064. One gateway did not read the catalog for 30 s after the faults had ended.

**Cause.** [K121's fix](k121-a-call-that-ends-its-worker.md) bars a call whose trial is followed by a new term. A storm had already cost this one several. Then a rejoin raised the term 30 ms into its next trial, and the same leader won again.

**Fix.** A trial [has not failed](../../internal/groupclient/suspects.go) if the same node leads next, unless it is the only one.

**What is left.** A harmless call is still barred if different leaders keep going just as they get it, as K121's cost says.

**Cost.** A fatal call gets one more trial if its victim's successor wins the election.

**Test.** `courier.TestALeaderThatIsElectedAgainBarsNoCall`.

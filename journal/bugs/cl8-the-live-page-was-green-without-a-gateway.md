# CL8. The live page was green while no gateway ran

**Found by** a model tester, on real processes. `/readyz` and `/healthz` passed too, and only `mayfly status` failed.

**Cause.** There were three verdicts, each from its own evidence. Only that of `status` asked the servers.

**Fix.** `/readyz` also asks the shards, mailbox servers and gateways. `/healthz`, `status` and the page pass only if it does. Elsewhere: the only gateway was no longer missed once its machine counted as dead, and now is.

**Cost.** A check that would otherwise pass makes one call to each of those servers, at most five times a second.

**Test.** `TestNoCheckPassesWithoutAGateway`, `TestTheVerdictKnowsWhatNoKeeperDoes` and `TestTheOnlyGatewayIsStillMissedOnceItsMachineCountsAsDead`.

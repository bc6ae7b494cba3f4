# XE2. A repeated key did not move its producer on

**Found by** a model tester, on real processes. A producer began a new epoch with its last message's key. That got 204, its next append 400, and its old epoch could still append.

**Cause.** Only a new append stored the producer's place.

**Fix.** In the [one order](sm4-a-stale-close-succeeded.md), a known key stores the place if that is the producer's next, and is refused if it leaves a gap.

**Cost.** None.

**Tests.** `TestEveryCombinationOfConditionsMatchesAModel`.

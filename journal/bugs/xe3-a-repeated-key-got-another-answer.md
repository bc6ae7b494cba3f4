# XE3. A repeat by key got another answer than the first

**Found by** a model tester, on real processes. It got `Stream-Closed` beside an old offset. With producer headers it got the present end, and another body got 204.

**Cause.** The closure came from the stream's head, and a producer's repeat was answered before the key was read.

**Fix.** In the [one order](sm4-a-stale-close-succeeded.md) the key comes first, and its repeat is closed only if it closed the stream.

**Cost.** None.

**Tests.** `TestEveryCombinationOfConditionsMatchesAModel`.

# BM5. After an accepted divergence, a consumer kept what the route no longer had

**Found by** a model tester.

**Showed.** The route had `AT NOON`, and the consumer `at noon`, with no reset.

**Cause.** A position was checked only by its lineage and the log's end, and a divergence changes neither.

**Fix.** The manifest has the index after the end of the log that was accepted. Every position up to there is reset, as a trimmed one is. The feed serves nothing until a snapshot has the new results, and a tick has given new positions a later index.

**Cost.** Every consumer of that route is reset, even one that had not come as far as the divergence.

**Test.** `rsm.TestAnAcceptedDivergenceResetsEveryEarlierPosition`.

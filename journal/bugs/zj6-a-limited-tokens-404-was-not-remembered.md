# ZJ6. A limited token's write to an unknown journey was not remembered

**Found by** a model tester's calls on real processes.

**Cause.** For a token that is limited to routes, the gateway first reads the journey. It passed that read's 404 on as the write's. So the refusal was in no log, a retry had another index, and the key could be used for something else.

**Fix.** The write goes on, and the home refuses it. It cannot find a journey that the read did not: both go to one group, and a later journey's name has a mark that nobody can foresee.

**Test.** `api.TestALimitedTokensWriteToNoJourneyIsRemembered`.

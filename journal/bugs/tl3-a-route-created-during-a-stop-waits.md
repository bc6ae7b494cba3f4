# TL3. The manual promised too much for routes that are created during a stop

**Found by** a model tester, on real processes. `safe-to stop` allowed one machine of five. A route of five nodes that was created during the stop did not serve until the machine was back.

**Cause.** That wait is by design: a new route waits until all its shards are up. But the sentence that came with K111's fix said that a yes holds for any later route. That fix is about routes that are created between the answer and the stop.

**Fix.** The manual says which routes a yes covers, as the tester proposed. No code has changed, so there is no new test.

# K144. Sleepers that could not serve counted as serving until they were tried

**Found by** a model that read the manual against its promises. 

**Cause.** As for [RE7](re7-healthy-while-a-busy-route-was-down.md). Nor did `/readyz` ask the shards.

**Fix.** That of RE7. The verdict also fails while most of a route's shards do not work, or have another boot than the keeper has seen. A worker program that cannot run a sleeper still shows only when one is woken.

**Cost.** As for RE7 and [CL8](cl8-the-live-page-was-green-without-a-gateway.md).

**Test.** `TestTheVerdictKnowsWhatNoKeeperDoes`.

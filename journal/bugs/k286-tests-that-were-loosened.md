# K286. Tests that were loosened

**Found by** model testers, in several reviews. Each was now judged against [its promise](../measurements/promise-list.md).

| test | promise | verdict |
|---|---|---|
| Strained seeds gave restarts room for all majorities | The catalog gets its places first, but for [ZL1](zl1-every-worker-remembers-and-the-catalog-waits.md) on Lambda. | **Too loose.** They now keep the room that they draw. If that is too little they run on Mayfly's own launchers, and the catalog must answer in 5 s. ZL1 has its own test. |
| A stream may end 1.3 s later | An outage adds its length and 1.3 s. | As strict as that. |
| A machine that stutters may cost a call 70 ms | An answer within 5 s. | Far stricter. It allows only the pause itself, and less would bring back [QO1](qo1-a-stutter-cost-a-machine-its-time.md). |
| Successions with journeys get more time | None bounds the copy. | It adds one store call for each item, and only where a page has one. |
| `chaos`'s clusters get two cores each | A leader within 5 s, but for [ZM2](zm2-a-starved-cluster-recovers-late.md). | No limit changed. ZM2 stays open with no test, since one would depend on the machine's speed. |
| The tests of K107, K114 and TG5 demand what they expected to fail | Each promise now excepts that case. | As strict as the promises. But those are weaker, and nothing was fixed: the manual has them as limits of the design. |

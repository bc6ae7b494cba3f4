# K110. New routes were placed without regard to databases

**Found by** a model that read the manual against its promises. 

**Cause.** Only the planner knew how many there are.

**Fix.** A creation carries their number, and goes by [the one rule](mv16-two-records-on-one-machine.md). Databases cut across machines, so to choose shard by shard is not enough. Nor was it to exchange one shard at a time afterwards:
with six machines, twelve shards and five databases, that left a route in four. A bounded search now follows. The planner likewise looks two moves ahead. A stored placement that needs more stays, and is reported.

**Cost.** A new route waits for a database that is down, if it would otherwise have a majority in one.

**Test.** `TestANewRouteHasARecordInEachDatabase`.

# N6. A whole old placement of the catalog founded a second one

**Found by** a model, in the simulator, while [moves](../decisions/moves.md) were built.

**Cause.** The catalog's rejoin asked nobody, and five old records show nothing of a later placement.

**Fix.** Without a trusted majority it now [asks a keeper](../../internal/node/rejoin/registry.go), and waits while none answers. A keeper has the newest placement from its machine's list, the shards' copies and the workers' reports.
Reading every shard's copy in the rejoin itself was not built. To wait for a silent one would let any dead shard stop a cold start, and the seeds already ask every machine for its list before they start.

Our first version also kept a move's new record from inheriting until that answer, which it never asked for. The simulator's seeds with healing showed it.

**Cost.** One round trip of mail in a cold start, which then needs a keeper, as the routes already did.

**What is left.** The keeper is as old as the records, and reaches nobody who knows better; or all lost power at that time. Every live process sees the same, and promise 5 makes the second serve. That is [J1](n1-all-who-knew-went-back.md).

**Tests.** `sim.TestAWholePlacementOfTheCatalogThatGoesBackIsRefused`, whose second half is that case and is expected to fail, and `keeper.TestTheCatalogIsToldItsPlacementWithoutBeingRead`.

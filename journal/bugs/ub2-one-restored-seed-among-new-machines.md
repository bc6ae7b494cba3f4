# UB2. The old cluster sold beside a seed that was restored among new machines

**Found by** a model tester, on real processes. Both clusters sold one seat.

**Cause.** [K106's fix](k106-old-seeds-sold-during-a-restore.md) was part of an answer that only listed machines get. It also ended at `mayfly init`.

**Fix.** The seed's refusal now tells a caller that its cluster has been replaced there, and the seed's card keeps that after the founding.

**Cost.** A new field in the card. A trial at a seed's own path now stops the original for as long as it runs, and not only until `init`.

**Test.** `instance.TestAClusterStopsWhileASeedIsRestoredAmongNewMachines`.

**A second restore** of that seed made it forget the first cluster, as a model found by reading. The card now keeps every cluster that the landmark has seen at its path.
Test: `instance.TestAClusterStopsWhileASeedHasBeenRestoredTwice`.

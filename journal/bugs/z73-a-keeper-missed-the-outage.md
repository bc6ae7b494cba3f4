# Z73. A keeper that was paused through the outage saved its memory over the real routes

**Showed.** In the scene of [Z48](z48-only-a-keeper-remembers.md), with the call interrupted. The keepers were paused while the store machines rebooted, and woke a second after the catalog's loss was accepted.
The real holds were gone, and a seat was sold again: in three runs of four with a shard down, and one of nine without.

**Found by** an independent tester, on real processes.

**Cause.** A keeper reinstated only after it had seen the catalog fail to answer, and this one had not. Settling would have reinstated too, but it needs every shard and a known term.
So the keeper saved its list into the copies unchecked. From then on its memory counted as being on the disks, and Z48's rule saw no contest.

**Fix.** The keeper also reinstates before it saves if the catalog's term has changed or is unknown, or if it has not staffed the catalog meanwhile. The catalog goes back only in a new term.
This adds no new kind of step: one failed read of the catalog has always had the same effect.

**Cost.** The list and the copies are read once more after each election in the catalog, and each round while the keeper knows no term.

**Left.** The check and the save are not one step. By reading, a keeper whose pause begins between the two and lasts through the whole outage could still save its memory. No run has shown that.

**Test.** `server.TestAKeeperThatMissedTheOutageSavesNoMemoryOverTheDisks`, and the guard "a keeper reinstates in each term before it saves the copies".
The tester's scenes then kept the holds in all seven runs with a shard down, and all three without.
For what is left, `steward.TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks`, which was expected to fail.

**Closed** by [a catalog that only advances](../decisions/catalog-only-advances.md). Real disks now return only as another cluster, and no copy is ever written back into a catalog. `steward.TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks` passes even on shards that do not refuse the other cluster's keeper.

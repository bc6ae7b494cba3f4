# OP1. A deleted route stayed for good on a disk that was away

**Found by** a model tester, on real processes. A route was deleted while a shard ran on a stand-in folder. With the real disk back, the customer's name was in its files, and in every later backup.

**Cause.** The eraser empties whichever disk is mounted, and the catalog then lists the record no more. Nothing compared a disk with the catalog afterwards.

**Fix.** A *gleaner* in the first seed that is up looks at every shard's boot each ten seconds. For a new one it lists the partitions, and erases those that [the rule](../../docs/internals/deleters.md) says were given up: of a deleted route, of a dropped predecessor, or from before a finished move of a sound group. It remembers the other strays, which may be given up later.
It never erases what the catalog merely lacks, since restored disks may be later than the restored list. So an entry now keeps the IDs of the last 32 predecessors that it has given up.

It runs in `up` because it decodes every entry, which would stall a keeper's loop. To ask each disk for the partitions of deleted routes needs no listing, but cannot find a moved record, whose name the catalog has forgotten.

**Cost.** One small read of each shard every ten seconds. After a restart, a listing, and a read for each record that was ever erased there. DynamoDB cannot list, but a table that is behind is refused.

**Tests.** `TestADeletedRouteIsErasedFromADiskThatWasAway`, `TestWhatTheCatalogMerelyDoesNotListIsNotErased`.

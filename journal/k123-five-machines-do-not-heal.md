# K123. Five machines with two shards each did not heal

**Found by** a model, among the limits that the manual admitted. With one machine dead, each route ran on four records for good, beside four spare shards.

**Cause.** No move could give a machine more of a route's records.

**Fix.** A [rebuild](../internal/keeper/planner/apart.go) may give a machine two of five, if every machine that is left has one already. A machine that has none is waited for, unless it is silent for `--move-after` too. When one returns or is added, the records are [parted](mv16-two-records-on-one-machine.md) again.

We had thought that `safe-to` would then have to refuse any two of five such machines. It need not: the record that moves did not count, so every set of machines keeps at least what it had.
Only a rebuild that finishes after its shard has come back moves one that counts. Those are as a rule called off.

The rest of the old entry is by design, and is listed so: a record that has no majority to be rebuilt from cannot be.

**Cost.** Such a route can confirm a write on two machines, as one on a cluster of four does. It can lose one more machine, as before, or any two disks, where it could lose one.

**Tests.** `planner.TestFiveMachinesWithTwoShardsEachHeal` and `TestARebuildDoublesUpOnlyAsALastResort`.

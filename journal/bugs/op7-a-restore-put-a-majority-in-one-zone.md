# OP7. A restore on new machines put most of a route's records in one zone

**Found by** a model tester, on real processes. Three routes of twelve stopped with one zone.

**Cause.** The manifest had no zones, and shards were dealt only machine by machine.

**Fix.** The manifest has each shard's zone, and a restore deals them zone by zone. Where they do not fit, or the backup is older, the [planner parts the records](mv16-two-records-on-one-machine.md) afterwards. To refuse such a file would keep a cluster down that could serve.

**Cost.** One more field in the manifest.

**Test.** `TestARestoreOnNewMachinesKeepsZonesApart` and `TestCrowdedRecordsAreParted`.

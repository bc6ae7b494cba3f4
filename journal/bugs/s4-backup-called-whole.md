# S4. A backup was called whole, and its route did not come back

**Showed.** In three ways: a route of one node had a damaged table; two shards were down, and a third had a damaged log value; a record was empty when its dump began, and refilled before it was inspected.

**Found by** the first search of `52f117e`.

**Cause.** `findLosses` judged the heads of the running cluster, and not the dumps.

**Fix.** Each record is judged as its dump passes. It counts as lost if its newest value says so, or if any of its values is lost. A table counts too, since the peers may have lost the same one.

**Cost.** A backup is refused while a majority of a route's records have *some* lost value, even if they could mend each other, and if a route is created in the moment when it begins. The format is the same.
`restore --check` judges the dumps in the same way, by the lists of routes in them, so it finds such a flaw in a backup that an older program took.

**Test.** `e2e.TestABackupIsJudgedByWhatItHolds`, `backup.TestARouteIsJudgedByItsDumps` and `TestACheckDoesNotTakeTheManifestsWord`.

# Z30. After a restore, or an acceptance that was cut short, one stray disk could still delete or replace routes

**Showed.** In a test of the catalog, a disk from a history that had been given up did all that it did in [Z1](z1-a-remembered-deletion.md), if `accept-loss` had not run to its end.
Even if it had, a route that had the number of a deleted one came back with no records.

**Found by** a review of the fix for Z1.

**Cause.** Only `accept-loss` gave entries new revisions, and only while something was stopped. So a repeat did not make up for a call that had ended after the catalog went on.
A restore gave none. The old cluster's own disks are refused after one, but not its databases, nor the disks of an earlier restore of the same backup. And the entries of deleted routes were left out.

**Fix.** Deleted routes are reaffirmed too. The keeper of the catalog also reaffirms each entry that is older than the last restore or the catalog's last accepted loss, once it has given the catalog what every shard's copy has.
It needs all of them, since a copy that is older than the list is overwritten.

**Cost.** The list and its copies are written once more after a restore, and once in a cluster that had a restore or an accepted loss under an older program. That waits while a shard is down, and a stray disk
that is there by then is believed. It rests on the clock, as Z1 does. If that is behind that date, it is repeated whenever the catalog has an election or another keeper.

**Test.** `e2e.TestTheListIsReaffirmedAfterARestore`, `catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup` and `TestNothingIsSettledWithoutEveryCopy`.

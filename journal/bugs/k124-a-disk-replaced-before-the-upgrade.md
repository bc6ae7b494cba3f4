# K124. A shard stays down on a disk that another replaced under `cb00b65`

**Found by** a model that read the changelog.

**Cause.** In that release an accepted loss kept the records' names, and left no trace in a shard's history. So an old disk reads the same whether it was merely replaced, or holds the only copy of what an accepted loss gave up. A refill would overwrite that copy.

**Open, and not attempted.** The two could be told apart by comparing each record's log with its peers', as far as those still have it. Or the disk's files could be set aside, room permitting.
We went through both, and neither is safe as the code stands:

- A store that is [set aside](../../internal/shard/damage.go) is deleted a week after the refill, or at once if the refill needs its room. Only what the catalog knows of holds that back, and `cb00b65` listed no predecessors. To keep it for good would keep erased details for good, and a database has no files to set aside.
- Peers trim their logs after every 64 to 384 KB, so on a route that is in use they have nothing left to compare with the old disk's last entries. One such route keeps the shard down as now.

Either is new code that decides about the only copy of some bookings, for a disk that has been away for two releases. Until its operator chooses, one shard is down and nothing is lost.

**Test.** `progress.TestADiskThatWasReplacedBeforeTheUpgradeRefills` is expected to fail.

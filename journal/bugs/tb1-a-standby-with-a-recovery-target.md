# TB1. A standby with a recovery target confirmed commits that its promotion discarded

A model tester gave the synchronous standby a `recovery_target_name`, and made that restore point. Replay paused there, while commits were still confirmed. After a failover, a seat was sold again.

**Cause.** The shards judged a standby only by what the primary shows, which is none of its settings. [TB2](tb2-a-standby-without-fsync.md) is the same.

**Fix.** A shard reads the settings of each noted standby that the URL lists, before the first call after it attaches, and every two seconds. A promoted server that has a recovery target is refused too.
To commit with `remote_apply` would also work behind a proxy, but any query that held up the standby's replay would then stop the bookings.

**Cost.** One short connection to each listed server every two seconds from each shard, and up to two seconds when a standby attaches beside a silent server. A standby that is not listed, or does not answer, was not judged until it was promoted. [TB2's fix](tb2-a-standby-without-fsync.md) has since replaced the timer, and refuses such a standby.

**Tests.** `postgres.TestAStandbyThatCouldLoseWhatItConfirmsIsRefused`, `TestAStandbyThatWasPromotedAtARecoveryTargetIsRefused`.

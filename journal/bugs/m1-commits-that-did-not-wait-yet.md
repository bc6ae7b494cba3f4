# M1. Writes were confirmed before commits had begun to wait for the standby

**Showed.** A standby was made synchronous while PostgreSQL's checkpointer was stopped, as a long sync would hold it. Bookings went on at once. Three seconds later the standby's link was cut for 0.15 s,
the primary and Mayfly were killed, and the standby was promoted. All six routes sold on, and 63 holds of 2,402 were lost.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md). The independent check found it too.

**Cause.** Each session shows a new `synchronous_standby_names` as soon as it is reloaded. Commits wait only once the checkpointer has read it too. The shards believed the setting.

**Fix.** Before a shard serves at all, and again after each reload, it watches a commit wait ([vetting.go](../../store/postgres/vetting.go)). One connection commits, and another looks for its `SyncRep` in
`pg_stat_activity`, which a plain role may do for its own sessions. In the same case bookings now wait, and none is lost.

At first it watched again only if it had seen the setting change. The independent check, which had found this bug too (K1), emptied the setting and put it back between two calls, and lost a hold (K3).

**Cost.** With a synchronous standby, one more connection for a few commits, when a shard starts and after any reload. Each session notes a reload in its own time, so that is up to once for each connection. A server that has no connection to spare is not served until it has.

**Test.** `postgres.TestNothingIsAcknowledgedUntilCommitsReallyWait`, `TestASettingThatWentAwayUnseenIsNotBelieved`.

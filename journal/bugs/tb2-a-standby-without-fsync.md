# TB2. A standby with `fsync = off` confirmed commits that a power cut lost

A model tester cut the power of the primary and of such a standby, and promoted the standby with `fsync` on. A confirmed hold was gone.

**Cause.** That of [TB1](tb1-a-standby-with-a-recovery-target.md), whose fix read the settings of listed standbys every two seconds. A reload went unseen for that long, and a standby that the shards could not reach was never judged.

**A wrong guess.** We wrote that no fix exists. Two runs behind a proxy that differ only in the standby's `fsync` look the same to the shards, and one must serve. But nothing makes us serve either: the shards can refuse both.
To dial the address in `pg_stat_replication` is no way out. It has no port, and would send the password to a server that nobody named.

**Fix.** [A standby that cannot be asked is refused](../../store/postgres/inspector.go). The store keeps a session on each, and after every commit asks when it last read its settings. If that has changed, or it does not answer, the call does not count.
To read `fsync` again would miss a setting that was off only during the commit. Calls that end together share one question, and the timer is gone.

Only a server that receives the log counts as the standby, so an idle copy of its name vouches for nothing. `up` makes the same check before a first start.

**Cost.** One more round trip for each call beside a standby, and a connection to it from each shard. On four cores of a busy machine, in three alternating runs, `BenchmarkCalls` beside a standby gave 3.6 to 3.8 ms for a write, against 3.1 to 3.3, and 3.8 to 4.1 ms for a read, against 2.7 to 3.1.
Behind a proxy, the URL must list the servers too. ST7's check had only the proxy in its URL, and is staged with the standby after it.

**Tests.** `postgres.TestAStandbyWithoutFsyncIsRefusedThoughTheURLOmitsIt` and `TestACommitThatAStandbyConfirmsBetweenTwoReloadsDoesNotCount`.

| rewritten in `postgres` | is it as strict? |
|---|---|
| `newPair`, and so its users; `TestConformanceWithASynchronousStandby`, `TestCommitsAreSeenToWaitThroughAPooler`, `TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer`, `TestAStandbysFaultGoesWhenItIsGivenUp`, `BenchmarkCalls` | Their URLs list the standbys, and they demand what they did. Yes. |
| `TestAStandbyThatCouldLoseWhatItConfirmsIsRefused` | It let writes pass until the setting was noticed. Now none may. Stricter. |
| `TestAStandbyThatPatroniHasNamedServesOnceItIsPromoted` | A standby that cannot show its name is refused at once, so the write comes after the remedy. It must still outlast the failover. Yes. |
| `TestAStandbyThatWasPromotedAtARecoveryTargetIsRefused` | The store can no longer confirm the write that is lost, so plain SQL makes it. The promoted server must still be refused. The first patch took any refusal beforehand, and we demand the right one. Yes. |

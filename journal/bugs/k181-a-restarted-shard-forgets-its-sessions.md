# K181. A shard that restarted on PostgreSQL let a resumed worker write

**Found by** a model, as what was left of [XB7](xb7-a-rejoin-takes-the-wrong-branch.md).

**Showed.** With a shard's server on a real database, an image of a client was refused. After a restart of only that server, the same image overwrote a later value. No whole cluster was staged, so the loss of [TA2](ta2-a-resumed-follower.md) is inferred.

**Cause.** Sessions are in the shard's memory, and the boot was the database's. So the claims outlasted the sessions. The same held on DynamoDB, where [K180's fix](k180-a-resumed-function.md) covers it.

| option | why it won or lost |
|---|---|
| Keep the boot, and refuse claims that this process has not given out | It costs no rejoin, but leaves [XA6](xa6-rows-that-vanish-from-postgresql.md). |
| End the server's boot at each start | Two processes on one schema would end each other's boots in turn, where one now gives way. |
| A boot for each opening of the store, and streaks in `up`'s memory, as on disks | This was the first patch. A restart of `up` ends those streaks, so beside one dead database no route would serve. ST6's check demands that they do. |
| **The same, with streaks that last as long as the server's boot** | Chosen. |

**Fix.** The store draws its own boot when it is opened, as it did under `failover=minority`. A shard's entry also has [the server's boot](../../internal/daemon/witness/server.go), and the streak goes on while that is the same.
Such records were simply trusted before, and now speak only in pairs. An entry of an earlier release has the server's boot for its own, so the upgrade keeps the streak.

The first patch also lost two protections, since they compared the entry's boot with the server's. A trial no longer knew the original by its boot. And a database that had gone back under a running server was marked without a fence, though the last process's statements could still land.
Both now go by the server's boot in the entry.

**Cost.** A shard's restart costs its routes a rejoin. With two shards of five missing, or one of three, a restart of another now waits for an operator, as on disks. The single record that would have to be believed there is the one that XA6 shows can be wrong.

**Tests.** `remote.TestAResumedProcessWritesNothingAfterItsShardHasRestarted`, `witness.TestADatabaseKeepsItsStreakOnlyWhileItsServerRunsOn`, `postgres.TestOnlyAServerThatCannotBeAnOldPrimaryShowsItsBoot`, `e2e.TestShardsOnADatabaseThatCrashBesideADeadOneNeedNoOperator` and `TestUpRestartsBesideADeadDatabase`.

As the first patch left it, the first of those passed without its guard: a store that had answered nothing refused every claim. It now reads first.

| rewritten in `postgres` | is it as strict? |
|---|---|
| `TestBootChangesWheneverDataCouldBeLost` | It demanded that a second store takes the first's claim, which is the bug. It now demands that opening one ends no claim of the first. Each event must still end the claim, in a store that stays open. Yes. |
| `TestABidChangesNothingUnderAnotherBoot` | It translates the server's boot before it compares. Yes. |

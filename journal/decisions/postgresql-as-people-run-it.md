# PostgreSQL with limits, poolers and Patroni

All of this was run with PostgreSQL 15. Aurora was not run.

## Limits

**Showed.** Five shards may open 65 connections. With a role's limit at 20, a shard that restarted under load was still shut out 30 s later, since the others had taken its connections.

We thought of having a shard give connections back when it is refused one. But a shard whose pool is full is never refused, and so never gives any back.
Instead each shard reads the limits of the server, the role and the database when it opens, and keeps to its share, less one that it needs for a moment. With fewer than two for each it refuses, before it makes its schema.
Ten restarts under the same load then all came back. A limit that is lowered later is seen at a shard's next start.

## Poolers

The session's settings went with the login, where PgBouncer refuses those that it does not know. The usual remedy is `ignore_startup_parameters`, which would have dropped `search_path` and put every shard in one schema. They are now set after the login.

Session mode works. Transaction mode could set them in each transaction, but the check after a commit compares when *that session* last read the server's settings. So that mode and statement mode are refused.
A pooler shows itself by a made-up process ID, and its mode by whether two clients keep a session each. The mode can change under a running shard, so each call also checks its session, in the same round trip. With that guard off, one shard's call ran in another's schema.

A client cannot ask a pooler for its size. Shards assume PgBouncer's default of 20 unless the URL has `pool_max_conns`, and `up` connects until it has seen enough sessions.

## Patroni

**Showed.** A promoted server must show that it is the standby that commits waited for, and did so by its `cluster_name`. Patroni gives all members the same one. Under Patroni 3.0.2, no hold was answered after a clean switchover.

| option | why not |
|---|---|
| drop the check when the names are shared | any copy of the primary shares it too |
| compare the last position in the log that a shard saw | only a shard that ran through the failover knows it |
| note each standby's identity beforehand | a plain role cannot tell it from one that streams at second hand |
| take the name from its link to the primary | built |

Patroni left `primary_slot_name` and `primary_conninfo` in place after each promotion and reload. Any role can read the first, and `pg_read_all_settings` the second. A `nofailover` server is refused as before.
Whether later versions of Patroni keep them was not tried. If one does not, its failover is refused, and nothing is lost.
A standby in the URL that shows its name in none of the three ways is refused at a first start, and logged at later ones. One behind a single address cannot be seen beforehand.

**Result.** Two switchovers under bookings, in each of two set-ups. With `synchronous_mode_strict` and `loop_wait: 2`, holds stopped for about 5 s each time.
Without it, and with `loop_wait: 10`, they came back in 2 s, and stopped again for about 9 s: the old primary returns as an asynchronous standby until Patroni's next round, and shards refuse that.

## Aurora

One report says that it refuses `pg_current_wal_lsn()`, from which we have the timeline. Without it a failover would go unseen, so such a server is refused, by name, in the transaction that would make the schema. The test revokes the function.

**Tests.** `store/postgres/pool_test.go` and `TestAStandbyThatPatroniHasNamedServesOnceItIsPromoted`.

# A standby is written down, and then waited for

**Problem.** A reviewer gave a cluster's PostgreSQL an asynchronous standby, stopped the standby for
a second, and promoted it. 329 acknowledged holds were gone, and nothing was logged. With a
synchronous standby none were.

**What cannot work.** The first idea was to look at `pg_stat_replication` and refuse an asynchronous
row. It fails that very test: the writes that are lost are those made while the standby is *away*, and
then there is no row. It also needs `pg_read_all_stats`. A plain role sees who is attached and under
what name, and not whether commits wait for them.

| option | why not |
|---|---|
| check once, at start | standbys are attached later, and a reload changes the settings |
| check on every call, and remember nothing | loses the writes made while the standby is away |
| only refuse a promoted server | the writes are lost all the same, and every sound failover needs an operator |
| wait in Mayfly for each standby's `flush_lsn` | needs the privilege, and polling on every write |
| **note each standby in a table, and answer only while commits wait for all that are noted** | chosen |

The note does two jobs. On the primary it outlasts the standby's absence. And since it travels in the
log, a promoted server that has it has everything, and one that lacks it knows that it may not.
Whether commits wait is worked out from `synchronous_standby_names`, which anyone can read. The
rules are a pure function in Go. Each call only has the server compare its facts with the last that
were judged, in the same round trip.

**A synchronous standby was not enough.** We had assumed that it was. Three holes were left, and the
tests in `store/postgres` fail if the cure for any is removed.

- A commit whose wait is cancelled is visible, and its client is told that it succeeded, with a warning.
  The driver cancels like that at every timeout. A warning now makes the outcome unknown.
- A reload that empties the setting releases all who wait, with no warning at all. So a second
  statement checks that nothing was reloaded during the call.
- A read waits for nobody. It could show such a commit, or come from an old primary, and a leader proves
  its reads by reading stored terms. So every call now writes to the log, and waits.

One call at a time, on a shared 32-core EPYC VM with the standby beside the primary, one run each
(`go test ./store/postgres -run - -bench Calls -benchtime 2000x`):

| | write before | after | read before | after |
|---|--:|--:|--:|--:|
| no standby | 0.91 ms | 0.77 ms | 0.27 ms | 0.31 ms |
| a synchronous standby | 2.37 ms | 2.74 ms | 0.19 ms | 2.82 ms |

The first row's differences are within the noise of that machine.

**A minority is safe, and is not the default.** If a server has two of five records, its failover is
a rollback, which rejoining repairs. `up` could count that by itself. But primaries tend to share a zone
and to fail over together, and only the operator knows. So it is said in the URL, and checked.

There the boot had a hole too. It was the server's, and an old primary that never stopped keeps its
boot. A shard that went back there would have found trusted records that had missed everything since.
With asynchronous standbys the shard now draws its own boot at each start and each change of server.

**The note was first kept in each shard's schema.** A shard with no calls never saw the standby, and
would have refused a sound failover. There is now one for the database.

**Under load.** `mayfly chaos --routes 6 --rate 150 --profile light --repeat 4` killed and paused leaders, and with
`--crash-database` failed over four times: the standby was stopped for a second, the primary killed, the standby promoted, and
a new one added by the runbook's steps. All five promises were kept over 31,399 writes, and the longest gap was 1.7 s.
The machine's load was about 50.

**The price.** Attaching an asynchronous standby to a running cluster stops it. That is deliberate, and the
log says why. Quorum commit is refused although a good failover manager makes it safe, because we cannot
see the manager: that takes `failover=accept-loss`.

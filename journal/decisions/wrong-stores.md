# Accidents around restores on outside stores

After [every restore became a new cluster](new-cluster.md), we tried an operator's slips on real processes under load, with PostgreSQL 15 and the DynamoDB emulator, on one machine and on five.
Clients recorded each answer, and the logs were checked against those. No check found a lost write, a seat held twice or an index given twice. But these went wrong.

## A check wrote to the database that it refused

To read a stamp, `restore` and `up` opened the database as a shard does. That creates schemas, and brings the [note of standbys](standbys.md) up to date.
A trial was given the original's URL with `failover=accept-loss`, as a recovered copy needs. It was refused, but had emptied the note. The original, which had been waiting for its standby, took bookings without it 0.1 s later.

| option | |
|---|---|
| Never empty the note | The schemas would still be made, and a live database's functions replaced. |
| Read the tables by a query of its own | A second reader, which must know of missing schemas, old formats and unsafe settings. |
| **Run the usual script and the read in one transaction, and roll it back** | Built, as `postgres.View`. Each read pays for the script, but only checks use it. |

## A stored lineage is kept

`cb00b65` restored four of five machines onto a copy of their database, and kept the fifth out by its lineage. After the upgrade the fifth joined. It remembered higher counts, so the other four shards marked their records as lost, and every route stopped.

The upgrade could give such a cluster a new ID, but that is a restore, and a table would have to be copied. It could refuse such a cluster, but the machine that was left out looks like any other.
So an instance's name inherits the lineage of the last, and seeds, shards and a database's entry compare it. None is ever made, and a restore ends it. The voting on marks stays deleted.

## Smaller ones

| accident | what happened | now |
|---|---|---|
| The stopped original's server restarts, and a trial spells its host otherwise | The trial took the database | Locations are compared by their addresses. Another pooler or port still hid it, until [Z80](../bugs/z80-the-original-behind-a-pooler.md) was fixed. |
| A restore in place, on a table's copy from 5 s before the stop | It succeeded, every shard stayed down, and the original was another cluster's | It is refused first, and names both ways on. |
| `up` is killed between a restored table's first entry and the witnesses' hearing of it | That shard stayed down for good | The entry names the new cluster only once it has counted. |
| A founding waits for a bucket that was not copied | `mayfly status` passed, with 0 of 0 routes | It fails. |
| `ALTER DATABASE` makes it read-only for 20 s | Pooled sessions kept that, and nothing was booked in the next 30 s | A session whose call fails is ended, once it is a second old. |
| A token file has the line `# old` | That was a valid token | It is a comment. |

## Patroni

Two members of Patroni 3.0.2 had their primary killed, and later both killed with only the standby coming back first. No booking was lost, in one run of each mode.
With `synchronous_mode` bookings went on 1.8 s after the promotion. With `synchronous_mode_strict` they waited for the old primary.
A standby that has no slot, under a role that cannot read its settings, shows nothing that tells it from a copy. That set-up stays refused at the first start.

# The second round of mistakes

**Problem.** Someone who had not written the code took the finished defences, and made new mistakes from the runbook while recording
every answer. Nine got through. Four lost acknowledged writes in silence, and one sent a trial's bookings to the real databases.
The options below were weighed by argument, and only the winners were built. Those for copies with one ID, and for disks that turn up, have since [given way to a counter](behind.md).

## Two machines with one shard

Two people each added a machine to the cluster file, in different orders. Both machines ran `store-5`. Workers went from one disk to the other, and
the first kept its boot, so its stale record was still trusted. 199 answers were lost or changed.

| option | why not |
|---|---|
| Machines whose lists of shards differ may not both join. | Files differ for a while in every replacement, and healthy machines would drop out. |
| The catalog says which machine has a shard. | The catalog needs the shards first. |
| **A machine needs most of the seeds to agree to its own shards.** | Chosen. Two majorities meet. |

A machine that has run its shards before still starts on one seed's word, if none objects, so an outage of seeds holds up no more than it did.
The seeds that were outvoted had remembered the wrong order, and would have refused the mended file for ever. They now yield to the majority.

## Copies with one ID

A list of past instances could not tell the original's disk from the copy's, since both had been in the instance during which the copy was made. What
differs is *how long*. So each shard rewrites one small note a second, without a sync, and a folder remembers when it left each instance. We first meant to
take that time from the shards alone. A machine with one shard, rolled back and then forward again, would have refused its own disk, so `up` keeps a note too.

A whole folder brings its own past along, and only the seeds can contradict it. The instance that counts is the last that *every* seed was in. With
a mere majority, one rolled-back seed and two that had been down could have told the two machines with the newest data to empty themselves.

A restored folder cannot know the past of its database, and used to believe any. But a copy of a database has another address and another boot, so the lease now
records both. Taking over the original's is sometimes meant, and takes `--cluster-id`.

## Disks that turn up after an accepted loss

The high term protects the new log only while some record has it. With all five old disks mounted, none did.

| option | why not |
|---|---|
| Keep the accepted term in the catalog. | It is on the same disks. |
| Refuse every old disk. | One or two are harmless, and would need an operator. |
| **Note the loss in the data folders. An old disk asks whether the new log survives elsewhere.** | Chosen. It asks while it is not serving, as a damaged shard does. |

The test is the log's term, not the node's. An old record that has been let in takes up the new term before it has the new log, and could otherwise vouch for the next.

## A number that is used twice

We were asked to check that the workers of a forgotten group cannot answer for the group that gets its number. They could: mail named a group by its number alone.
Requests and letters between nodes were given a checksum of its name and shards. The courier had the same hole, since it kept what it knew
by number. Both now go by [an ID](catalog.md#ids-and-revisions).

## The rest

- A promoted PostgreSQL standby that had the note was served, although the note named another. It must now have that name itself.
- The catalog's loss could be accepted while the shards with its copies were merely down. It now takes every shard.
- A backup checked its bytes, and not whether a route could be restored from them. `--partial` is there so that one dead route does not stop all backups.
- `up` founded a new cluster in a backup's folder.
- `mayfly upgrade` returned before its snapshots were stored. It now reads the records until they are.
- A folder that was emptied under its shard went unnoticed. The shard's new engine watches its files.

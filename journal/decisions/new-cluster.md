# A restore makes a new cluster

## The problem

A restore on disks had a new ID. One on PostgreSQL or DynamoDB kept the old ID, since the store's own tools restore its stamp. Two histories then had one name. On several
machines even disks shared one: the ID was a hash of the backup and the hosts, so two restores of one backup had the same.

Each accident that followed got a rule: a random mark in each restored folder, a lineage made of a majority's marks, a guess at whether a new folder sat on a copy, a mark
of the restore in each shard's history, and terms that were lifted to the restore's date. [Z58](../bugs/z58-an-older-program-starts-a-restore.md), [Z59](../bugs/z59-new-folders-backed-the-original.md) and
[Z71](../bugs/z71-most-seeds-were-left-running.md) were what those rules could not tell apart. The catalog's loss was a third way to go back under one name, and a lone machine founded
a cluster whenever its folder was missing ([N2](../bugs/n2-folder-is-missing.md)). Each had a test that failed as expected.

## The decision

Only `mayfly init` and `mayfly restore` lead to a founding, and every founding draws a random ID.

1. `restore` takes the ID off the card and off every stamp, and leaves an *origin*: the old cluster, and the backup if there is one. `--in-place` does that to a stopped cluster's own
   stores, and keeps `progress`, so a disk that is behind stays so.
2. The first seed draws the ID, once every seed has answered with the same origin. On a lone machine the command itself leaves that order in the card, so `up` comes next, as before.
3. A shard stamps its store with the new ID only if the store has that origin. On PostgreSQL it first ends the boot.
4. The founder builds a catalog from every shard's copy of the list, and dates it, so that no index comes again.

Shards, mail and clients already refused another cluster's ID. So nothing new is needed to keep the two apart, and no lineage, mark or lifted term is made any more.

A stamp fences nobody who has the store open. A disk is safe since the command holds its folder's lock. On PostgreSQL the restore ends each schema's boot, and
`claim` compares the bid's boot in the transaction that would raise the fence. Ending a boot waits for claims that have read the old one; that lock is reasoned, and has no test.
A table's boot never changes, so only a copy of a table is ever taken.

## Options

None of the losers was built: each fell to a case that was worked out on paper.

| question | option | verdict |
|---|---|---|
| Who names the cluster? | A hash of the backup, as before | Needs no `init`, but two restores share it. |
| | The first seed, at `init` | Taken. It costs one command, and every seed must be up. |
| Who takes an outside store? | Only `restore` | The documented steps gave `--store` to `up` alone, and would have broken. |
| | Only `up` | Until then the copy has the original's stamp, and a new folder on it joins the original (Z59). |
| | `restore` if it is given the store, and otherwise `up`, by the same functions | Taken. |
| Which schemas? | The machine's own | A lost machine's schema would keep the old ID, and the founding needs every shard. |
| | All in its database | Taken. It also finds a machine that was left running on it. |
| May an empty seed take part? | Yes | A restored volume that is mounted late then looks like a second restore. |
| | No | Taken. `restore --in-place --cluster-id` works on an empty folder. |
| When may a restored machine take an ID? | Whenever the origins match | Z71 again, between two restores of one backup. |
| | A seed only from a founding under way; any other also from a majority of the seeds | Taken. A test tries all 1,024 mixes of seeds against both kinds of earlier cluster. |

## Wrong guesses

- A new ID seemed free on DynamoDB. But a bucket's owner is filed under the cluster's ID, so a restored table would have shared its original's bucket again
  ([Z39](../bugs/z39-two-tables-and-one-bucket.md)). A store now keeps its first stamp, and the owner is filed under that.
- A restored machine was first to refuse any store with a third cluster's stamp. One that starts after `init` finds just that on a shared database. It now waits for the seeds to name the cluster.
- A machine that a restore left running went on in its old instance, since silence ends nothing. Only its lineage had stopped it. It now stops once most seeds answer for another cluster.
- This part was expected to shrink. Its first three commits added 1,623 lines outside tests and removed 1,279. They bring two commands, a restore that can be repeated, and five files that were split off.
  The words did shrink: *lineage*, *mark* (in two senses), *lifted*, *backer* and *on a copy* have gone, and *origin* has come.

## A founding that reported a loss

About one founding in eleven logged `acknowledged writes may be missing`. The founder kept its own keeper back until the catalog had records, but no other machine did. Their workers found
five empty records, and said what they say of any. Now a machine that learns the ID from a founding keeps its keepers back too.

`TestNoWorkerTakesANewCatalogForALostOne` holds the founder up for ten seconds. It failed with that rule taken out, and passes with it. A machine that restarts within the founding may still log the line, and nothing is lost.

## What remains

- A mistaken `init` founds an empty ledger. Nothing on an empty machine can tell.
- Machines that a restore leaves out, with most of the seeds among them, sell on as the old cluster. Only stopping them helps. `--in-place` refuses while most of the first five shards answer.
- A cluster that an earlier version restored on an outside store keeps the ID that it shares with its original. The witnesses [proved not to be enough](wrong-stores.md#a-stored-lineage-is-kept) to part the two,
  so it keeps its lineage too. One `restore --in-place` gives it an ID of its own.
- If the first seed loses its folder within a founding, nobody finishes it. Restore in place, and run `init` again. That is reasoned, not run.

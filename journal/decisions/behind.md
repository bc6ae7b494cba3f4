# Disks that are behind, and founding on purpose

**Problem.** A third round of an operator's mistakes lost writes with `/healthz` at 200. After a rolling reboot with a bad fstab, each shard refilled on its
root disk, and mounting the volumes then lost 1,075 of 3,011 holds. Stale folders under the mount points did the same, and so did `pg_restore` in place. With whole data
folders unmounted, `up` founded a new cluster. Meanwhile eight ordinary actions were refused, because remembered host names or wall-clock notes did not match.
The options were weighed by argument, and only the winners were built.

## What to remember

| option | why not |
|---|---|
| One number for each shard. | A stand-in's number soon passes the real disk's. With four volumes of eight missing, routes that stopped would never get their disks back. |
| The same, but a stand-in counts only once it has wholly refilled. | One route that has stopped then blinds it for all the others, as in a careless rolling reboot. |
| A disk that is behind stays down until each of its groups can spare it, as a damaged one does. | Sound, but after a stop it holds up routes that have lost only a minority. And `accept-loss` must read its logs. |
| Each group's committed index, handed to its workers. | Exact, but the table grows with the routes, and it goes through the keeper, the worker and the node. |
| An accepted loss gives the group a new ID. | Old disks bring back the old catalog, with the old IDs. |
| **A count under each boot. While a disk refills, a list of the records that it has so far.** | Chosen. The list is empty on all ordinary days. |

A boot is random, so the same history shows a disk that has run in a copy of the cluster. That is refused, since its log could win an election. One that is only behind gets a new
value in each record, which says that it is lost. So nodes, rejoins, backups and `accept-loss` needed no new rule, and the logs are still there if the loss is accepted.

The witnesses are the machine's own folder and the seeds'. The other shards' stores would not do: they are the disks that go back together.

## Founding

Founding has since come to [need every seed](../bugs/a7-init-on-empty-seeds.md), and a disk [waits for every seed](../bugs/a3-witnesses-not-asked.md). This is how it was.

`init` has one seed draw the ID. That machine's card says *founding* until the catalog's records exist, and no other ever creates them. The catalog cannot be placed around a broken
seed, and suspects wait for every shard. So if one is missing, the other records begin as trusted.

## Fewer ideas

| | before | after |
|---|---|---|
| ideas | ID, stamp, instance, seed, lineage, settled, founded, lease, boot, accepted loss | ID, stamp, instance, seed, boot, history, `init` |
| marker files | `STAMP`, two kinds of `INSTANCE`, `settled`, `founded`, `accepted.json`, `restoring` | `STAMP`, `progress`, `restoring` |
| lines, without tests | 2,564 | 2,469 |

The lines are those of `cluster/{instance,datadir,progress}`, `shard/stamp`, and the files about identity in `cluster`, `shard` and `provision`, with the functions that came or went elsewhere.
The counter costs nearly what the four mechanisms that it replaces did. The fixes that two later checks called for added some 135 lines, which makes about 2,600:
there are fewer ideas than before, but not fewer lines.

## What we got wrong

- *A stand-in that lacks the last count of the real disk is behind it.* The witnesses lag, so that count turns up only with the real disk. Both sets of disks were then
  lost. A disk now gives up its records once for each run. The model and the end-to-end test each found this.
- *A new cluster's first run is whole.* A folder that had lost `progress` then believed an empty stand-in, and refused the real disk as a copy's.
- *The witnesses can hear of a run before the disk does.* A shard that crashed at every start would push its real past out of the history. The disk goes first, with a count of zero.
- *Three seeds are enough to ask.* If whole data folders are the volumes, each goes back to its own reboot, and only the last two know enough to stop a route. They may
  start last. In a cluster of five that wait costs nothing, so it has no limit. In a larger one, a single seed is done without after 3 s, and [that gap is written down](../../docs/internals/rollbacks.md).
  At first two were: three of eight machines that were rolled back, and started five seconds early, then lost 32 of 1,965 holds. The price is that with two seeds dead, a cluster that has stopped waits for one of them.
- *A new instance is the sign of a stop.* It was wrong both ways. A gateway that stays up keeps the instance alive, and so does restarting the waiting seeds one by one: 189 to 420 holds were lost in
  three such runs. And the sign never went out, so with one machine of five dead, no shard came back from a restart. Now a witness says whether it has its knowledge from the shard itself, or only from its folder.
- *A database that keeps its boot goes on with its run.* After a move by `pg_dump`, one start with the old URL then made the new database count as behind too. A store that has missed a run now begins a new one.
- *A witness can always save.* With every root disk full, none did, and stale folders then lost 778 of 1,392 holds. `progress` is now rewritten in place when there is no room for a new file.
- *A card that says founding is right.* One from a snapshot founded an empty ledger over unmounted volumes. A founding now ends if the seeds remember records on most of the catalog's shards.
- *To set a refused disk aside is harmless.* When the data folder and three disks were old, the two refused ones were the newest, and doing without them lost 556 of 884 holds. The advice has changed.
- *An empty DynamoDB table can stand in as an empty disk does.* It cannot list what it has refilled, so it counted as whole at once, and one start with the wrong name left the real table refused for good.
  It is now refused like an old one. The price is that a table which is gone takes a restore, and not `accept-loss`.
- *A seed that is up is a witness.* Not behind a partition. Three machines went back to snapshots taken while the other two were cut off, and lost 248 of 607 holds. Nothing is left to show it, so it is only written down.
- *A seed's control port has room.* It took about a thousand connections.

## Checks and costs

The rule is pure. `go test ./internal/cluster/progress` runs every story of two starts, 116,733 of them, and 20,000 random ones of ten. Each of eleven guards in it is caught when removed.
The model has one shard: that lost records stop a route is for the simulator to show.

No write of a record waits for any of this. A shard makes one more write a second, and a machine with shards syncs one file a second and calls each seed once.
On a busy 32-core VM, a seed took 3.5 ms to note and save a thousand shards with ten runs each (`-bench ASeedsSecond`). In a throwaway program, a thousand members with mirrors and stores
in memory, on loopback, had all been let in 1.7 s after `init`, and a seed then used 0.2 of a core. It has not been tried on a thousand real machines, and the effect on p99 has not been measured.

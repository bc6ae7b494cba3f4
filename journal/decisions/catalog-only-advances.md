# The catalog only advances

## The problem

The catalog could go back under its own name, in a restore or an accepted loss. Clients, keepers and the shards' copies then knew things that it did not, and wrote them back.
Sometimes that saved a real route. Sometimes it brought back a deletion or a route from a history that had been given up.

Each case got a rule: reinstating, reaffirming ([Z1](../bugs/z1-a-remembered-deletion.md)), settling ([Z30](../bugs/z30-a-list-that-was-not-reaffirmed.md)), letting the disks decide ([Z48](../bugs/z48-only-a-keeper-remembers.md)),
and reinstating in every term ([Z73](../bugs/z73-a-keeper-missed-the-outage.md)). Four issues stayed open. [Z31](../bugs/z31-a-route-from-another-history.md) showed why: two tests had the same bytes on their disks, and wanted opposite results.

## The decision

Within one cluster ID the catalog only advances. Every copy and every memory is then a past state of it, so nothing is ever written back.
A client takes entries from the copies while the catalog is silent, and drops them when it answers. Whoever changes a disk goes by the catalog's own word.

- **A catalog goes back only as that of a new cluster,** which is [founded](../../internal/keeper/disks/founding.go) from every shard's copy.
- **A route goes back only as a new group,** in a [succession](../../internal/catalog/succession.go). Its predecessors stay listed until an operator drops them.

[catalog.md](catalog.md) rejected a new ID, because old disks bring the old catalog back with them. That catalog is now either behind, or another cluster's.

The price: the catalog's loss takes a full stop, no record rejoins while the catalog is down, and a succession needs room for a second copy of the route.
The catalog, the keeper's server and `proto/group` grew from about 2,900 lines to 3,950, without tests. They now hold the founding, the succession and the dating, which replace code in other packages too.

## The choices

The losing options below were reasoned about, and not built.

**Where a new catalog lives.** Rebuilding it in the old partitions would have needed no cluster ID in gateways, keepers and clients. But a snapshot of a disk from just before the founding
would then hold the old catalog's log under the new one's name, and could win a rejoin by its higher term. So the catalog's group ID comes from the cluster's ID. Stored clusters have shorter IDs, and keep the old constant.

**Where the copies live.** They keep one partition. A cluster whose founding never finished can then be restored again, with no list of its ancestors. Revisions rise across a founding, so the newest entry still wins.
Each item names its catalog, since a keeper that staffed a group from the origin's copy would give its workers no floor.

**How the list gets in.** One command holds 32 KB, so a founding takes many. Writing the log into the five records directly would be one step, but a second try with other disks could leave two logs.
Instead a new catalog refuses every question and change until a last command opens it, and ignores a founder from then on.

**How an entry reaches the copies before it is staffed.** A check in each keeper would repeat at every restart, and stop routes on full disks. One more stage would cost a second write for each route.
Instead the copies now list pending entries, and whoever provisions a group saves them on most of its shards before making it live. A founding keeps such an entry pending, and provisioning leaves alone records that have run.

**What an ended group looks like.** A stage of its own would have had to be taught to every view. Instead the command that ends a group puts a pending successor in its entry.
Gateways, health checks and the registry already know what to do with a pending group, and the copy is ordinary provisioning. The ID is drawn at once, but gets at most one log. If that log vanishes, the successor is replaced.

**The keeper's job** compares an entry with the disks and takes one step. It keeps nothing in between, so any keeper can take the next. Others stand in after 20 s, and not the usual 5, since each may copy a whole log.

**The floor** is a field of the entry, set from the catalog's logged time as the group goes live. That time alone fails if a clock has been ahead. Adding a fixed stride of 2^30 ms for each life would need no reading,
but would use up the indexes below 2^53 in about 5,000 lives of a name. So the eraser reads how far the records had come, and keeps the items that show it until the catalog has that. The next life asks no shard ([Y1](../bugs/y1-a-used-name-waits.md)).

## Wrong guesses

- **That `route_id` should be the group's ID.** The API promises that it changes only when a route is deleted and made again, and both clients would have reported a deletion. An entry now keeps its first group's ID.
- **That only the end had to reach the copies first.** A test restores the disks before each call of a succession. It found a half-copied successor whose entry, in the copies, had no log yet.
  The new cluster would have chosen again for the same ID. Each shard's copy now hears of a step before its records do.
- **That the keeper which finishes a succession could give back a lost upgrade.** If it died just then, nobody did. Each keeper now gives the order once to each successor that it staffs.

## What was run

Tests pause a keeper before each of its calls in a succession. Meanwhile another finishes it, or the old group saves a write, or the route is deleted, or the disks are restored.
They run the real catalog machine and provisioner on stores in memory. The commands that `cb00b65` logged still write the same bytes, so `opReinstate` stays for replay, with no sender.

The registry's cost does not stand out from the noise in a restart. This is the time from `mayfly up --routes 2000 --nodes-per-worker 667` to `/readyz`, after a clean stop, on three cores of a shared VM:

| program | restarts | median | range |
|---|---|---|---|
| `cb00b65` | 9 | 4.75 s | 4.51 to 5.02 |
| with the registry | 9 | 4.84 s | 4.57 to 5.30 |

## What is left

A cluster whose catalog's loss was accepted by `cb00b65` has had two catalogs under one ID, so its stamps do not tell their disks apart. The other history's copy changes nothing in the running catalog,
and a founding refuses disks that give one number to two routes. But such a disk's copy is still overwritten if it is older, and is mounted in the running cluster. Restoring in place gives the cluster a new ID, which ends that.

If `cb00b65` was stopped in the midst of such an acceptance, the catalog lacks routes that the copies list. It then refuses to create them, and asks for a restore in place.

A library client does not watch the catalog. It learns of a successor when a call to the old group fails, which takes up to 10 s.

# The list of routes

**Problem.** Which routes exist, and which shards hold their nodes, must survive
two lost shards and must never follow from the current flags. A gateway needs it
for every call, and "no such route" must not be stale.

**Decision.** The list is the state of one more five-node group. It gets fencing,
rejoining and snapshots for nothing, and a second replication protocol for one
small table would have been a second thing to prove. The price is that a cluster
needs five shards, and starts in two steps: the catalog, then the routes. The
keeper staffs the catalog without reading it.

Since then a new route is *pending* until its records have been created, and every shard has a copy of the
list: see [losses.md](losses.md).

**Lookups.** Every client keeps a copy, and a miss is one
read of "what has changed". Misses share that read, but only one that began after they
did. At most one is under way, so unknown names cannot flood the group. A query
by name was not built: it needs a bound and a negative cache of its own.

**Placement** is chosen inside the state machine, from counts that it keeps: a shard
that gives no zone or machine a majority, then one that is up, then the zone and the
machine that the crew uses least, then the emptiest shard, then a hash. Shards
that are added fill first. For 2,000 routes
(`go test ./internal/catalog -run Placement -v`):

| machines × shards each | nodes a shard | different sets of five |
|---|---|---|
| 1 × 8 | 1,250 | 56, which is all of them |
| 3 × 4 | 833 to 834 | 429 |
| 5 × 2 | 1,000 | 32, which is all of them |
| 20 × 2 | 250 | 1,992 |

It evens out nodes, not traffic, and nothing ever moves. With shared workers a
crew's routes share five shards, so a few large crews load the shards unevenly.

**Speed.** One command creates 256 routes. From an empty folder,
`mayfly up --routes 20000 --replicas 1 --nodes-per-worker 1000` was ready, with
every route created, staffed and led, in 5.0 s; 20 routes of five take 2.6 s
(one run each, on a busy 32-core AMD EPYC VM).

## IDs and revisions

**Problem.** All of that rested on "the list only grows, and an entry never changes". Deleting a route, or moving one, would have made every
gateway and keeper exit, brought the newest route back from any client's memory, and given a route that was made again the old one's records.
The options below were weighed by argument, and only the winners were built.

**A group has a random ID.** It names the partitions, and it is the only address in mail. Before, a letter had the number and a checksum of the name
and shards, each set by hand, and a test that forgot the second had its letters dropped in silence. We meant to write a constructor for the pair.
With one field there is nothing to forget but the group, and the encoder refuses that. The ID takes 8 bytes, where a request had 6 or 7 and a reply 1 or 2.

**An entry has a revision,** and whoever meets two entries keeps the higher. The catalog stores entries in the order of their revisions, and a copy's key
is the highest in it, so both are asked only for what has changed. The hard case is a catalog that has lost its records, and its count with them.

| so that it still overrules its old self | |
|---|---|
| a checksum of the list in each answer, and a full read when it differs | Every client needs a second way to catch up, and a rule for which side is right. |
| an epoch, raised by `accept-loss` | A restore would need it too, and so would a crash between the two steps. |
| **a revision is at least the entry's time stamp** | Chosen. It is one `max`. A reinstated entry is also put above its old revision, whatever the clocks say. |

**Giving groups back** was something that any client did on finding the catalog short. Now `accept-loss` does it before it returns. `restore` runs while the
cluster is down, so its step is taken by the catalog's keeper, when that starts and after the catalog has been silent. That also completes an
acceptance that was cut short. In between, the catalog may say 404 of a route that exists. What must not happen is that the name is created
anew, so a creation still reads the copies first, and tells the catalog which numbers are taken.

**An accepted loss kept the ID,** until [the catalog was made to only advance](catalog-only-advances.md). We had hoped that a new one would make old disks harmless, and the notes of accepted losses needless. It does not.
Old disks bring the old catalog back with them, and it names the old IDs. Surviving records would also have to be copied whole to new partitions, by a
job that outlives crashes, and no route's loss could be accepted while the catalog was down. Whether a disk is old is a question about the disk.

## Deleting

An entry goes from *live* to *deleting*, *deleted* and *erased*, and stays as a tombstone of some 50 bytes. The first design freed the name at once. But a
gateway that was paused still knows the old group, whose workers may be awake, and two ledgers would then have sold under one name. So the name is held
until a majority of the records are empty, under the highest claim that there is. Waiting for all five would let one broken machine hold it.

Nothing tells a gateway of a deletion: it asks once a second, and the call waits that out. One that is later still gets no answer from the old group, and never a wrong one.
A library client asks when a call goes unanswered. Each partition's counter stays on its shard. A disk that is away while an empty one stands in for it
is not erased, and keeps that route's space.

Two things were found only by trying. A shard that came back behind its counter tried to mark a half-erased record, could not claim it, and would never have
started. And `mayfly chaos` reported two leaders in one term, because it knew routes by name and a route that is made again starts its terms afresh. Views now show the ID.

Six clients each created a route, held a seat twice, deleted the route and asked for it again, in a loop for 130 s. Meanwhile
`mayfly chaos --profile light --routes 10 --rate 200 --faults kill-workers,pause-leaders,kill-shard,pause-gateway,kill-keepers,pause-keepers,kill-store,mayhem`
attacked the cluster, which had seven shards and four nodes a worker. All 153 rounds got the right answers, and the promises were kept. A deletion took 1.7 s at the
median and 9.9 s at most (one run, on a busy 32-core VM).

## Zones

Records stay where they are put, so spreading them comes before speed: with a whole zone of three down, a new route waits. With one machine down it does not.
The catalog cannot look up its own placement, which stays shards 0 to 4. The numbering passes over a zone that has two of those, and a file that cannot fill the five
is refused, so adding a machine never changes a number. Routes that are created while a machine is still starting leave it out, and it fills only with later ones.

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

**Lookups.** The list only grows, so every client keeps a copy, and a miss is one
read of "what is new". Misses share that read, but only one that began after they
did. At most one is under way, so unknown names cannot flood the group. A query
by name was not built: it needs a bound and a negative cache of its own.

**Placement** is chosen inside the state machine, from counts that it keeps: the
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

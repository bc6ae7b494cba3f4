# Choosing which records move

**Problem.** A dead machine's records were never rebuilt, new shards took no load, and no shard could be retired. [A move](moves.md) is safe whenever it is made. This is about when to make one, where to, and how fast.

One keeper plans: the one that staffs the catalog. It calls one pure function for all three causes, so zones, room and pace are each written once. Each group's own keeper then copies and switches. Nothing but the catalog is stored, so any of them can die.

## When is a shard dead?

| option | |
|---|---|
| Its machine's `up` is silent | Either can hang without the other |
| Its workers complain | An idle node does not notice |
| The planner's own reads fail | One bad link would empty a healthy shard, and the next planner would fill it again |
| **The planner lists it in the catalog, and any keeper that reaches it takes it off** | It also outlives the planner, shows in `GET /v1/shards`, and tells a group's keeper to cancel |

A keeper counts no time unless the catalog answers, and so do most of the catalog's shards. "Most of all shards" was the first idea. But five of ten machines that die one after another must each be replaced, and the fifth would not be.

## What is even?

Operators see counts, disks fill by bytes, and a shard's work goes by log entries. One score for all three would let a few large routes buy any unevenness in the count. So the count has a band of 10%, and size and load are evened only within it.
Each move lowers the count's excess, or else the sum of the squares of the other two, so no placement comes round again. A margin of 15%, and a load that is averaged over half an hour, keep that so while loads waver. Without the margin, 5% of noise makes the planner's test flap.

The planner reads sizes and loads from the records' heads. Workers' reports would have needed a new path between keepers.

Eight shards grown to sixteen, in `planner.TestEightShardsThatGrowToSixteenComeEven`, with uneven loads and one route in 25 of 200 MB:

| routes, crews | moves | count, size and load: furthest from the mean | shards a worker |
|---|---|---|---|
| 20, 2 | 54 | 9%, 12%, 12% | 2.0 |
| 200, 3 | 499 | 9%, 18%, 14% | 1.8 |
| 2,000, 4 | 4,781 | 10%, 14%, 13% | 1.8 |

Moving whole crews would keep a worker on one shard, but twenty workers cannot be even on sixteen shards. So each source keeps to one target for as long as it can.
A plan takes 0.9 ms for 2,000 routes on 210 shards, and 8 ms for 20,000 (`BenchmarkPlan`, on a busy machine).

**A wrong guess** was that one band would do. A new cluster of 12 shards and six crews has 667 or 1,000 records on each, and moved 537 of them twenty seconds after it was founded, to split its workers over two shards. A cluster's first move now takes 25%.

## How fast?

A move costs its route one election. A fixed number of moves a second would be too slow for 2,000 quiet routes, and too fast for 20 busy ones. So the pace is a share of the traffic.
If an election holds writes up for 0.1 s, then 2% a second delays one write in 500, which p99 hardly shows. A drain of one shard in eight then takes half a minute under any load.

[The runs under load](../measurements/figures-up-to-0.3.0.md#moving-records) bear that out for a drain and a rebuild. Only this one pace was measured.
On three cores of a busy machine, at 800 writes/s on 40 routes with one of 200 MB, a drain took 30 s with every answer right, and p99 went from 29 to 45 ms. That is 1.57 times, where the goal is 1.25. It was one run, and was not profiled.

With no traffic, 1,000 routes went from 8 shards to 16 in about 35 s, with 2,385 moves and no new worker, and ended with 282 to 344 records on each. That was one run, on three cores of a busy machine.

## What the simulator found

- **A shard died between a switch and its rejoin.** A route of three was then down for good, although the old record was alive. The old record now [vouches for its heir](moves.md).
- **Two moves waited for each other.** A drain's move could not switch without a record that had died since. That one could not be rebuilt while the group had another move. Three seeds of 800 hung, and the first move now gives way.

## Not done

- A route of one node is refused, and not sealed and copied. A predecessor's records are refused too.
- A shard that is full or slow is not drained unasked.
- Only a rejoin's copy goes first for want of a quorum. A follower that is merely behind does not know that it is needed, so [M8](../bugs/m8-the-time-to-copy-a-record.md) stays open.
- A record is never rebuilt beside another of its route's on one machine, so five machines with two shards each do not heal. That would need a fourth cause, to part them again.
